# Bug 1116 (open): two key rotations before an owner's restart lose its pending transfers

A model tester found it. It is a remaining case of [bug 1055](1055-owner-stores-rotation-and-loses-batches.md).

**How it shows** (measured on f57c140a). A validator stops while only it holds 100 `pending` transfers. Its key is rotated twice, and it starts with the newest key.
None settled within 25 s, in 2 of 2 runs. After one rotation, all settled in both runs.

**Cause** (by reading). The node replays the first rotation, which clears its lane. `drop_orphans` resubmits the batches only if the lane's new key is the node's, but it is the intermediate key.

**Why it is open.** No fix was built. The node could keep a cleared lane's batches until it has caught up, and so knows whether it owns that lane.

**Not reproduced.** Bug 1055 also names another node that extends the lane with the new key first. With a second node that used the key file, all 100 transfers settled, whether the owner
stopped before the rotation, after it, or after that node (1 run each). A standby with a remote signer was not run.

**Test.** `testing/regressions/test_bug_1116_*`, which is expected to fail with two rotations.
