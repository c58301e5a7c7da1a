# Bug 1541: after a quorum's clocks were corrected, the main proposer signs no readiness

A new scenario family of the simulator showed it, with a latency of up to 200 ms.

**How it showed.** All clocks ran one hour ahead, and were corrected. The validator with 62% of the stake then reported a wrong clock for 90 s, although it voted, and a change that needed its readiness stayed staged.

**Cause.** Its samples were from before the correction. Every later block had the lowest valid time, and its own blocks of that kind are no samples (bug 606). The other proposers had missed rounds and were under penalties, so almost every block was its own.

**Fix.** Its own blocks count once every block has had the lowest time for twice `clock_tolerance_ms`. A quorum accepts that only while the chain's time is ahead of its clocks.

**Cost.** As for [bug 1430](1430-joiner-stays-staged-while-chain-time-is-ahead.md), a slow clock is not detected meanwhile. Why the other proposers missed their rounds was not traced.

**Test.** Seed 3 of `clock_jump_after_the_upgrade_*` in `testing/simulator/tests/regressions.rs`. It failed without the fix.
