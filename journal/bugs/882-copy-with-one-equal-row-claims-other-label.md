# Bug 882: a copy with only one of several equal rows reports another label's payment as its own

A model tester found it beside the fixes of bugs 851 and 868. The total never exceeded that of the latest file.

**How it showed.** Machine a added invoice-1, which was rejected. Machine b never ran that version, and retried one with an equal invoice-2 above it. Only invoice-2 settled, and a reported invoice-1 as `settled`.
After b had corrected invoice-1 of two equal rows, a's retry of its single row paid what b called invoice-2.

**Cause.** The same as in bugs 209, 827, 828, 851 and 868: a label belonged to one payment in one journal, and the ids of a file were always 0 to n − 1. So a retry, a removal or another journal could move a label to another id.

**Fix.** An occurrence has one label for good, the ledger records it, and every copy reads it (K22). A row keeps its id in every version, so the rules for distinct rows cover its removal and its correction.
Where the labels are unknown, a status is reported only if every pairing gives the same one. The marker for each generation, its ownership by one run, the label of an earlier generation and the three passes of pairing are deleted.

The options were decided by counterexample:

| Option | Result |
|---|---|
| The label in the reference of equal rows | 04284e4 with a journal pays an added row of the same file again. A relabelled copy is refused |
| Refuse to add or remove an equal row | Breaks documented edits on one machine |
| Never report different statuses for equal rows | Breaks a plain run with too little money |
| A marker for every row | Doubles the transactions of every batch |
| Refuse every relabelled group | Built first. A spreadsheet that turned `0004711` into `4711` made a settled file `unknown` |
| Label a rejected occurrence by line, if the journal lacks its label | Races with the retry of a copy that has only that row, and so sends no marker |
| **A marker for each occurrence, from a run that creates it or has its label** | Chosen |

**Tests.** `test_bug_882_*` in `crates/cli/tests/operations/pay_copies.rs` and `testing/regressions`. `testing/regressions/test_pay_model.py` runs random histories against an oracle that reads only result files and transfers.
Its first form found a false status in 4 of 25 seeds before the fix, and in none of 120 after it. Its present form, with more concurrent edits, passed 26 seeds.

**Cost** (counted). One marker for each of several equal rows with different labels, no longer one for each retry. Two more lookups for each row that is rejected, is relabelled, or was paid by another copy. They need the history since the batch's bound.
Equal rows that an earlier release sent have no labels: if some settle, all are `unknown` until a retry pays the others, and one cannot be removed.

**Limit.** Labels may change, so a row with the fields of one that the file lacks is taken as that row. Two machines that each add a different invoice with the same three fields pay one. The same holds for equal rows that all have new labels and have all settled.
