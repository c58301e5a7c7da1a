# Bug 802: With `warm_cross_checks = false`, a slow 7% implementation halts the chain, and no second cross-check starts

A model tester found it on 04284e4.

**How it showed.** After one transfer, every `tree` process delays its correct replies by 3 s, below its 5 s timeout. No block followed in 150 s (measured, 2 of 2 runs), and node 0 ran only `flat` and `tree`, both `ready`. If `tree` never replies, `paged` starts and the transfer settles.

**Cause.** Rounds did not wait for it, and only a crashed or disagreeing cross-check made the node start another.

**Fix.** The extension of [bug 404](404-large-block-livelock.md) ends the halt. A ready cross-check without a result in two such rounds of a height also gets a second one (C23), so that it does not delay every block.

**Test.** `test_bug_802_*` in `crates/protocol/replica/src/execution/tests.rs`. Without the fix, no second cross-check started.

**Cost.** The memory and CPU of that executor.
