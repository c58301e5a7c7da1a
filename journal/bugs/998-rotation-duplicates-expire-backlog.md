# Bug 998: after a key rotation, a full backlog settles slowly and can expire

**Fixed in version 4.** [A rotation keeps the lane](../rotation-keeps-lane.md), so nothing is copied. The test is `test_backlog_of_a_halt_settles_once_after_a_rotation` in `testing/system/governance`. The rest of this file describes c2c08686.

A model tester found it in the fix of [bug 420](420-rotation-drops-halt-backlog.md).

**How it shows** (measured, with one-second blocks). The rotated validator's lane holds a halt's backlog.

| Backlog | Burst pool | Without a rotation | With one |
|--:|--:|---|---|
| 8,003,584 | 33,554,432, the default | all settled in 71 s | all settled in 77 s |
| 2,097,152 | 2,097,152 | all settled in 29 s | all settled in 393 s and 544 s. In a third run, 253,952 expired after 1,000 blocks |

**Cause.** Two successors and the restarted owner resubmit the lane (C26). A duplicate is skipped at execution, but uses the burst pool.
Once that is empty, each block holds only the refill, here 2,048 transactions, duplicates included.

**Failed attempts.**
1. Copies were deferred only if the pool's credit did not cover three of them. 1,740,800 of 2,097,152 settled in 60 blocks, against 1,318,912 without a fix
   (measured, one run each). A holder of a prefix cannot know the lane's size.
2. In 08da145e, only the first successor took a large lane at once. The second and the owner deferred their copies for 5 or 10 s, or under load for up to a quarter of the replay window,
   and then resubmitted only what had not executed. The test passed, and a model tester's 1,572,864 transfers settled within 13 blocks.
   But the deferred copies were lost to the batch log's retention ([bug 1012](1012-batch-log-forgets-deferred-copies.md)) and to a restart ([bug 1013](1013-owner-restart-loses-deferred-copies.md)):
   all 8,192 transfers of a lane, and 32,768 to 126,976 of 278,528 (measured). These losses need only two bulks instead of a nearly full pool, so the commit was reverted.

**Options** (by reasoning, not built). A deferral must pin its batches in the batch log, and recover them after a restart.
One successor loses the lane if it is faulty. Charging no duplicates changes the block limit, which is a consensus rule.
Dividing the lane among its holders needs another takeover protocol.

**Test.** `testing/regressions/test_bug_998_*` is an expected failure. It checks the delay, because an expiry takes 17 minutes.
