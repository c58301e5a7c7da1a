# Bug 1029: `pay --cancel` never finishes through an observer

A model tester found it. Through a healthy observer, `pay --cancel` and the void of an expired hold exited with 3 in every run, and files with equal rows or
a correction did so once. The SDK's void gave `OutcomeUnknown`. No amount or status was wrong.

**Cause.** An observer publishes a block before backfill has fetched its batches. Meanwhile `GET /v1/blocks/{height}/transactions` answered
`history_unavailable`, which neither library repeats at the same node. Each run read the body of a transaction that it had just sent.

**Fix.** The endpoint waits up to `min_height_timeout_ms` (2 s) for the batches of a stored block within 256 heights of the head.
If the fetch takes longer, the answer is still `history_unavailable`, and the outcome unknown.

**Options.** A 503 after the wait would cover a slower fetch too. But both libraries have fallbacks for `history_unavailable`, which would become timeouts
for a block whose batches no peer has. A retry in the libraries has the same defect, and does not serve other clients. Neither was tried.

**Test.** `testing/regressions/test_bug_1029_*`. Without the fix, all five reads got 410, and the cancels exited with 3.

**Cost** (counted, not measured). One more check of the stored heights in each such request. If a recent block's batches cannot be fetched,
the error or the answer from the archive store comes 2 s later.

## Open

A batch fetch of over `min_height_timeout_ms` still gives 410 `history_unavailable`, although the same request succeeds later.
`test_bug_1029_slow_batch_fetch_gives_no_permanent_error` is an expected failure. It delays an observer's requests by 0.4 s, and pauses the validators once the observer has the block.
It failed in 16 of 16 runs, and passed in one control run without the pause.
