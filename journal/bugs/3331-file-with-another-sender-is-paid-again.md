# Bug 3331: `pay` with another `--from` pays a file again

A model found it by reading the previous release, where it took a second machine. A model tester reproduced it under rule version 4, on one machine.

**How it showed** (measured). A file without a `from` column was paid. The same command with another `--from` paid every row again, with the same batch id and creation time, and beside the first run's result file.

**Cause.** A batch record and a row's reference belong to their sender, so the ledger treats the second run as another batch. Version 4 had deleted the journal that noticed this on one machine.

**Fix** (O18). A new batch is refused if the client's state directory has its id and most of its rows with other senders, or if another sender has paid one of 8 sampled rows. A row's reference does not depend on its sender,
so the recipient's statement shows it. The statement is only a hint: the refusal needs the proved receipt, with the row's recipient and amount.

| Option (by reasoning) | Result |
|---|---|
| Compare the result file | It misses a copy, another `--result`, and a first run that crashed |
| Refuse every other sender of a batch id on this machine | Built first. It failed existing tests, in which other senders use `payroll-01` for other files, as the guide allows |
| **The senders and 256 rows in the state directory** | Chosen. They are stored before anything is sent, and only once the keys are loaded, so a mistyped `--from` does not use the id up |
| **The recipients' statements** | Chosen for other machines. Two payers with equal batch id, row id, recipient and amount are refused too, and the second needs another id |
| The batch records of all accounts of the member | A member can have millions, and an account need not have a member |
| A batch id that belongs to the member | It needs a consensus rule |

**What remains.** On another machine, the file is paid again if the token cannot read the recipients' statements, every node that answers lacks or omits the entries, no sampled row is paid yet, or each is over 256 entries old.
[Bugs 3570 and 3571](3570-one-node-decides-that-a-row-is-unpaid.md) ended two further cases. By reasoning, the client cannot close the rest:

- Rows, records and the index are all keyed by the sender, so "no other sender" is a statement about every account. No proof covers it, and nothing on the ledger says that two accounts have one owner.
- Where the entries are pruned or unreadable, a first payment and a repeat get equal answers, and the first payment must be sent.
- Reading every recipient would replace the sample, at two requests for each: 2 million for the largest file, against a few hundred to pay it. A larger sample only moves the limit.

A fix needs a consensus rule: a batch record whose key has no sender, or has the member instead.

**Tests.** Those of bug 3331 in `testing/system/payments/test_repeat_with_changed_options.py`, with expected failures for a pruned and for an unsampled row.

**Cost** (counted). Up to 16 reads, concurrent with the survey and the lookup of the records, and one synced file for each batch.
