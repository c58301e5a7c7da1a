# Bug 1125: successors that are rotated during their takeover wait lose the cleared lane

A model tester found it in c1009466, the reverted fix of [bug 1015](1015-returning-holder-resubmits-executed-lane.md). No release has that commit.

**How it showed** (measured, 3 runs). Both successors of a rotated validator have clocks 3 or 10 s ahead, and are rotated next. The first owner does not return.
With 3 s, 114,688 of 147,456 pending transfers were lost. Two earlier builds lost none.

**Cause** (by reading). The successors claimed the lane at once, so the other holders dropped it. They kept it in the `TakeoverQueue` until the block time reached their clocks.
A pending key change did not end that wait, and a former key can neither seal nor forward.

**Fix.** c1009466 is reverted, so a holder resubmits the batches in its turn. Releasing the queue on a pending key change was not tried, and would leave bugs 1123 and 1124.

**Test.** `test_bug_1125_*` in `testing/regressions/test_bug_1124_1125_successors_lose_cleared_lane.py`. It failed with c1009466 and passed without it (1 run each).

**Cost.** Bug 1015 is open again. Speed was not measured.
