# Bug 1043: an observer's wait for batches delays the SDK's failover by 2 s

Found by a model tester. It is a regression from the fix of [bug 1029](1029-observer-lacks-new-transactions.md), and less severe than that bug.

**How it showed.** SDK clients listed an observer and a validator, while another validator was paused. With `timeout_s=2`, a repeated hold gave `OutcomeUnknown` in 3 of 5 runs,
although the listed validator had the transactions (M81). With the default of 30 s, every call settled.

**Cause** (the tester's reading of the code). Backfill waits up to 10 s for the paused peer, so the observer answers 410 after 2 s. The SDK's hedge delay for a download is 3 s.

**Fix.** In both clients, a download goes to a second node after at most a third of the timeout (K10). Hedging in backfill would not cover other causes of a stalled download.

**Tests.** `test_batch_wait_of_one_node_fails_no_sdk_call` failed in 5 of 5 runs without the fix. `client_failover.rs` has the Rust case.

**Cost** (counted). With a timeout below 9 s, a stalled download gets its second copy earlier.
