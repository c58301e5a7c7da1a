# Bug 3024: an entry node's memory grows by up to 64 MiB for each slower validator

A model tester found it on c2c08686. It still showed under version 4.

**How it showed** (measured, on a busy machine). One of 40 validators is offered 45,000/s, and the others share two cores. Its anonymous memory was 2,047 MiB after 112 s. After the fix it peaked at 841 and 845 MiB in two runs of 230 s.

**Cause.** Each peer's bulk queue had a limit, and all of them together had none.

**Fix** (N6). A queue may hold at most what all queues leave of 256 MiB. So slow peers stop growing while a part is still free for the others. Every peer keeps 2 MiB, so slow ones cannot cut off a fast one.
An equal share for each peer was dropped by calculation: with 320 validators it is one full batch, also while all other queues are empty.

**Test.** `test_bug_3024_bulk_queues_share_one_limit`.

**Cost and limits.** With over three slow peers, batches are dropped earlier, and must be fetched. A relay's copies share their bytes, but each counts.
By calculation, each slow peer can still add 2 MiB of new and 5 MiB of requested batches. The inbound budgets of a slow node still have no total: 8 MiB per peer and per lane owner.
