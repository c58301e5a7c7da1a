# Bug 411: a late clock stalls blocks for minutes

A model tester found it on 04284e4. With one needed validator's clock 6 s behind, only its own rounds gave a block.

**Cause.** The others waited at most 4 s for its prevote.

**Fix.** The extension of [bug 404](404-large-block-livelock.md) grows to `clock_tolerance_ms`.

**Test.** `test_bug_411_*` in `testing/simulator/tests/scripted_faults.rs` and `testing/system/consensus/test_block_interval_with_slow_clock.py`. Without the longer wait, the simulation finalized 4 blocks in 120 s.

**Cost.** That of bug 404.
