# Bug 1124: SIGTERM loses the takeover queue if the block log lags

A model tester found it in c1009466, the reverted fix of [bug 1015](1015-returning-holder-resubmits-executed-lane.md). No release has that commit.

**How it showed** (measured, 2 runs). Both successors of a rotated validator need 4 s for each sync of the block log, and get SIGTERM 2 s after the rotation. The owner does not return.
86,016 of 147,456 pending transfers were lost, and 512,000 of 573,440. Two earlier builds lost none.

**Cause** (by reading). A stopping node's `TakeoverQueue` still waited for the ledger to reach the finalized height, which exceeded the handover timeout of 3 s.
The other holders had dropped their copies, because the claims were broadcast when the batches were queued.

**Fix.** c1009466 is reverted, so a holder resubmits the batches in its turn. Making every batch due at a shutdown was not tried, and would leave bugs 1123 and 1125.

**Test.** `test_bug_1124_*` in `testing/regressions/test_bug_1124_1125_successors_lose_cleared_lane.py`. It failed with c1009466 and passed without it (2 runs each).
It delays each sync by 8 s, because with 4 s it passed on both builds (1 run each).

**Cost.** Bug 1015 is open again. Speed was not measured.
