# Bug 3526 (open): a retry beside an order at the end of its lifetime pays again

A model tester found it. It is a case of [bug 3330](3330-retry-with-another-creation-time-pays-again.md).

**How it shows** (measured, on healthy nodes). An order is sent in the last second of its lifetime, and 0.1 s later its retry with another creation time goes to another node. 14 to 20 of 1,250 such pairs were paid twice, in 4 of 5 runs.
With a first order of half a lifetime, none was.

**Cause.** O17 searches only settlements, and the first order is still pending. The block that executes it also removes its bucket (V42), so the next block finds no `duplicate`.

**Why it is open** (by reasoning; no fix was tried).

| Option | Result |
|---|---|
| The entry node also searches pending orders | It cannot know an order that another node has just admitted |
| The entry node refuses an order near the end of its lifetime | A backlog moves any admitted order to that end |
| The proposer searches its history | It is not a validity rule, because validators keep different histories. A lane's batches are also taken whole |
| Buckets outlast the floor by one lifetime | It closes the case: both orders are then in the state together. But it doubles the window's size, and changes V42 in all four executors |

A retry that repeats the creation time is not affected.

**Test.** `test_retry_beside_pending_order.py`, an extended expected failure. It repeats the race, because a test cannot select the block.
