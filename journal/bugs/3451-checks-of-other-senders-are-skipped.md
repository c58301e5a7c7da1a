# Bugs 3451, 3452 and 3457: the checks for another sender are skipped, or refuse another file

A model tester found them in the fix of [bug 3331](3331-file-with-another-sender-is-paid-again.md).

| Bug | How it showed (measured) | Cause | Fix |
|---|---|---|---|
| 3451 | `pay` with another `--from` paid again if the first node answered 503, or had pruned one of the recipient's last 256 entries | Every API error meant "no entries" | Only `forbidden` and `not_found` do. After 410, a binary search finds the stored entries. Any other error goes to the next node, and without an answer nothing is sent |
| 3452 | Account 4 cancelled a batch, account 2 paid it, and `--from=4 --retry-rejected` paid it again | An existing attempt disabled both checks | They run whenever the run has a row to pay |
| 3457 | Another payer's file with equal batch id, row ids and recipients was refused on the same machine | The stored rows had no amounts | A row matches only with its amount, as in the statement check |

Failing on a pruned entry was rejected by reasoning: it would block every batch to that recipient on pruning nodes.

**Tests.** Those with these numbers in `testing/system/payments/test_repeat_with_changed_options.py`. Each failed before the fix.

**Cost** (counted). A resumed run makes the 16 reads too, and a pruned statement takes up to 8 more for each recipient. `pay` sends nothing while no listed node can serve a linearizable read.
A batch that two senders have partly paid can only be cancelled. A copy with another sender and mostly other amounts counts as another file.
