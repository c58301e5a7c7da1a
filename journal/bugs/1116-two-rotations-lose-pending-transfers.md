# Bug 1116: two key rotations before an owner's restart lose its pending transfers

**Fixed in version 4.** [A rotation keeps the lane](../rotation-keeps-lane.md), so nothing is copied. The test is `test_batches_of_the_only_holder_settle_after_rotations` in `testing/system/governance`. The rest of this file describes c2c08686.

A model tester found it. It is a remaining case of [bug 1055](1055-owner-stores-rotation-and-loses-batches.md).

**How it shows** (measured on f57c140a). A validator stops while only it holds 100 `pending` transfers. Its key is rotated twice, and it starts with the newest key.
None settled within 25 s, in 2 of 2 runs. After one rotation, all settled in both runs.

**Cause** (by reading). The node replays the first rotation, which clears its lane. `drop_orphans` resubmits the batches only if the lane's new key is the node's, but it is the intermediate key.

**Fix.** A node that is no validator keeps a cleared lane's batches until it has caught up, and resubmits them if it then owns that lane.

**Cost** (counted). An observer that catches up deletes those batches later.

**Not reproduced.** Bug 1055 also names another node that extends the lane with the new key first. With a second node that used the key file, all 100 transfers settled, whether the owner
stopped before the rotation, after it, or after that node (1 run each). A standby with a remote signer was not run.

**Test.** `testing/regressions/test_bug_1116_*`.

## Open

The batches are still lost in two cases (measured: none of 100 transfers settled within 25 s). Each has an expected-failure test in the same file, whose passing tests are the controls.

- The node stores the first rotation under its old key, stops, and starts with the newest key after the second. By reading, `Takeovers::new` keeps no batches for a key that the stored membership lacks.
- It starts with the newest key as an observer, and catches up before the second rotation is recorded.

No fix was attempted. In both cases, nothing in the node's membership shows that the lane will be its own.
Keeping every cleared lane for an hour on every observer would cover that, but prevents the pruning of the batch log (bug 322).
