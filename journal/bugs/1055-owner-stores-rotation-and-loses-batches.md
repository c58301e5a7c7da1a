# Bug 1055: an owner that has stored its key rotation does not resubmit its batches

A model suspected it, and a model-written test showed it on 913b5352.

**How it showed** (measured). A validator's outgoing traffic is lost just before its key rotation, so only it holds 100 `pending` transfers. It receives the block of the rotation, and restarts with the new key.
None settled within 25 s, in 2 of 2 runs. If it is stopped before that block, all settle (1 run).

**Cause.** Since the fix of bug 322, `BatchLog::open` omitted a former key's batches once the stored tip had the rotation, also those of the own lane.

**Fix.** The log recovers the own lane's. With the new key, the replica resubmits them once it has caught up, so an earlier restart loses nothing. With a former key, it keeps them for another hour.
The successors have usually settled them by then, so the node omits each unit whose transactions have all executed or expired. A first draft omitted single rows, which would have invalidated a bulk's signature.

**Options** (by reading). Resubmitting everything would add the duplicates of bug 1015 to every rotation with a backlog. Resubmitting at the start would leave the only copy in memory during the catch-up.

**Not covered** (by reading). If another node, such as a standby, extends the lane with the new key first, the log treats the reused sequence numbers as superseded.

**Test.** `testing/regressions/test_bug_1055_*`. Both cases failed without the fix. It waits until the owner has stored the batch. Without that wait, the rotation preceded the sealing in 7 of 12 runs of a model tester.

**Cost** (not measured). The replica thread looks up each transaction of those batches once.

**Since rule version 4** the process tests are `test_batches_of_the_only_holder_*` in `testing/system/governance`.
