# Bug 1430: a joiner stays staged while the chain's time is ahead

Simulator seed 100000833 showed it, once a permanent fault no longer excused every staged action.

**How it showed.** A quorum's clocks had run one hour ahead, and were corrected. An addition whose new quorum needed the joiner then stayed staged, although the joiner followed every block. It would have waited for that hour.

**Cause.** Every block then has the lowest valid time, which a validator accepts with any slower clock (C8). An observer's estimate lacked that case, so its clock was never confirmed, and it signed no readiness.

**Fix.** The estimate has the validator's rule.

**Cost.** While the chain's time is ahead, a joiner's slow clock is not detected, as a validator's is not.

**Test.** `test_bug_1430_*` in `testing/simulator/tests/regressions.rs`. It failed without the fix.
