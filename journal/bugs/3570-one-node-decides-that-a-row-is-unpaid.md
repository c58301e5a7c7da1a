# Bugs 3570 and 3571: `pay` takes missing history for an unpaid row

A model reviewer found them by reading the fix of [bug 3331](3331-file-with-another-sender-is-paid-again.md). In both, a file with another `--from` was paid again on another machine.

| Bug | Cause | Fix |
|---|---|---|
| 3570 | The first node's statement decided, also if that node lacked entries | An incomplete statement is no answer. The search is now the client's general one (K17), which then asks every listed node |
| 3571 | A matching entry whose receipt no node supplied counted as unpaid | Nothing is sent, unless another node shows the complete entries without it. So one lying node cannot block a batch |

Only a credit by a transfer now matches. The recipient's own payment with an equal reference and amount has no such receipt, and would have blocked the batch.

An earlier guess was that asking further nodes makes every file wait for a stopped node. But the lookup of a new batch's record already has that wait of K4, and both run concurrently.

**Tests.** Those with these numbers in `testing/system/payments/test_repeat_with_changed_options.py`.

**Cost** (counted). For a recipient with pruned entries, its up to 10 reads go to every listed node. The reads start after the survey, and no longer beside it.
