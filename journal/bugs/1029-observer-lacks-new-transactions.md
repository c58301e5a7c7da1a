# Bug 1029: `pay --cancel` never finishes through an observer

A model tester found it. Through a healthy observer, `pay --cancel` and the void of an expired hold exited with 3 in every run, and files with equal rows or
a correction did so once. The SDK's void gave `OutcomeUnknown`. No amount or status was wrong.

**Cause.** An observer publishes a block before backfill has fetched its batches. Meanwhile `GET /v1/blocks/{height}/transactions` answered
`history_unavailable`, which neither library repeats at the same node. Each run read the body of a transaction that it had just sent.

**Fix.** The endpoint waits up to `min_height_timeout_ms` (2 s) for the batches of a stored block within 256 heights of the head.
If the fetch takes longer, the answer is 503 `height_not_reached`, which the libraries repeat.

**Options.** The first fix answered `history_unavailable` after the wait, so that the libraries' fallbacks still applied to batches that no peer has.
A fetch of over 2 s then still looked like pruned history. A retry in the libraries would not serve other clients, and was not tried.

**Test.** `testing/system/observers/test_observer_transactions_of_new_block.py`. Without the fix, all five reads got 410, and the cancels exited with 3.

The test of a slow fetch delays an observer's requests by 0.4 s, and pauses the validators once it has the block. With only the first fix, it got 410.

**Cost** (counted, not measured). One more check of the stored heights in each such request. An answer from the archive store for a recent block comes 2 s later.
If no peer has a block's batches, the answer is 503 until it is 256 heights old. Older heights get 410 during a backfill, like missing blocks.
