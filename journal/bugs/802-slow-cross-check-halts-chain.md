# Bug 802: With `warm_cross_checks = false`, a slow 7% implementation halts the chain, and no second cross-check starts

**Open.** A model tester found it on 04284e4.

**How it showed.** After one transfer, every `tree` process delays its correct replies by 3 s, below its 5 s timeout. No block followed in 150 s (measured, 2 of 2 runs), and node 0 ran only `flat` and `tree`, both `ready`. If `tree` never replies, `paged` starts and the transfer settles.

**Cause.** `count_suspects` (crates/replica/src/execution/executors.rs) ignores a cross-check that has no result yet, so `demand_cross_check` never asks for a second. Each round has a new block hash, so the result is always late.

**Elsewhere** (not run). A cross-check that hangs in `hello` or `import` prolongs a halt until its timeout.

**Suggested fix.** Suspect a cross-check that had no result in two consecutive failed rounds, and show it as late in `executors`. Allow an importing one a multiple of the primary's import time.

**Test.** `testing/regressions/test_bug_802_slow_cross_check_halts_chain.py`, an expected failure.
# Bug 802: a slow cross-check halts the chain

A model tester found it on 04284e4. With `warm_cross_checks = false`, a cross-check that delayed each reply by 3 s left every round without Q3.

**Cause.** Rounds did not wait for it, and only a crashed or disagreeing cross-check made the node start another.

**Fix.** The extension of [bug 404](404-large-block-livelock.md) ends the halt. A ready cross-check without a result in two such rounds of a height also gets a second one (C23), so that it does not delay every block.

**Test.** `test_bug_802_*` in `crates/replica/src/execution/tests.rs`. Without the fix, no second cross-check started.

**Cost.** The memory and CPU of that executor.
