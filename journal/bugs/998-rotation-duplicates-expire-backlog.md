# Bug 998: after a key rotation, a full backlog settles slowly and can expire

A model tester found it in the fix of [bug 420](420-rotation-drops-halt-backlog.md).

**How it shows** (measured, with one-second blocks). The rotated validator's lane holds a halt's backlog.

| Backlog | Burst pool | Without a rotation | With one |
|--:|--:|---|---|
| 8,003,584 | 33,554,432, the default | all settled in 71 s | all settled in 77 s |
| 2,097,152 | 2,097,152 | all settled in 29 s | all settled in 393 s and 544 s. In a third run, 253,952 expired after 1,000 blocks |

**Cause.** Two successors and the restarted owner resubmit the lane (C26). A duplicate is skipped at execution, but uses the burst pool.
Once that is empty, each block holds only the refill, here 2,048 transactions, duplicates included.

**Fix** (C26). Only the first successor takes a large lane at once. The second and the owner keep their copies until blocks have spare capacity,
and then resubmit only what has not executed.

**Options.** The first attempt deferred copies only if the pool's credit did not cover three of them. It failed: 1,740,800 of 2,097,152 settled in 60 blocks, against 1,318,912 without a fix
(measured, one run each). A holder of a prefix cannot know the lane's size. The others were not built: one successor loses the lane if it is faulty,
charging no duplicates changes a consensus rule, and dividing the lane needs another takeover protocol.

**Tests.** `test_bug_998_*` in `testing/regressions` and `protocol/lost_backlogs.rs`. They check the delay, because an expiry takes 17 minutes.

**Cost** (counted, not measured), for a lane above one height's share of `window_limit`. If the first successor is faulty, or only the owner holds the lane, it settles 5 or 10 s later,
and under a permanent overload a quarter of the replay window later. A transfer with a shorter lifetime then expires. The second successor forgets its copies if it restarts meanwhile.
Each copy costs one id hash and one lookup.

**Limit** (by reasoning). Two validators still both take the lane if each reaches its turn before it receives the other's claim.
