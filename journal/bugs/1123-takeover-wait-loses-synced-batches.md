# Bug 1123: the wait for a recent block loses a rotated owner's synced batches

A model tester found it in c1009466, the reverted fix of [bug 1015](1015-returning-holder-resubmits-executed-lane.md). No release has that commit.

**How it showed** (measured, 2 runs each). A validator alone holds 200 pending transfers, and starts with its rotated key. None settled if it got SIGKILL in a halt, 8 or 20 s after it had caught up.
None settled either if its clock was 60 s ahead and the transfers were valid for 25 blocks. Two earlier builds settled all.

**Cause** (by reading). The batch log deleted the batches when they entered the `TakeoverQueue`. The only copy then stayed in memory for 30 s, because the latest block was over 1 s old by the local clock.

**Fix.** c1009466 is reverted, so a holder resubmits the batches in its turn. Letting the owner's batches bypass the queue was not tried, and would leave bugs 1124 and 1125.

**Test.** `testing/regressions/test_bug_1123_*` has both cases. Each failed with c1009466 and passed without it (1 run each).

**Cost.** Bug 1015 is open again. Speed was not measured.
