# Bug 1540: one validator's false height keeps every joiner staged

Simulator seed 2406 showed it.

**How it showed.** An addition whose new quorum needed the joiner stayed staged for 90 s, although the joiner followed every block. The faulty implementation of that seed was the first suspect, and was not the cause.

**Cause.** An observer compares its clock only with the newest block, and took the highest height that any peer had claimed for the newest. A Byzantine validator had once claimed 2^40. So the joiner had no sample, never confirmed its clock, and signed no readiness (C34).

**Fix.** The newest height is the highest that a third of the connected stake claims. A third of all stake would not do: a joiner with one small peer would then sample old blocks.

**Limit.** A joiner whose peers are a third Byzantine needs further validators to list it.

**Test.** `test_bug_1540_*` in `testing/simulator/tests/regressions.rs`. It failed without the fix. With it, seeds 0 to 1499 and 100000000 to 100001499 pass.
