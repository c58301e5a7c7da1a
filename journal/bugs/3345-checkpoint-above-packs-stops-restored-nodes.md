# Bug 3345: after a restore from a checkpoint above the last pack, other validators exit

A model tester found it.

**How it showed** (measured). Every disk was lost while the store's newest checkpoint, of height 96, was above its last pack, which ended at 64. One node restored that checkpoint.
Each validator with a backup of height 70 then exited at every start: "no peer proves within 20s whether the synced state descends from stored block 70". A copy of the restored node's directory worked.

**Cause.** The uploader writes a checkpoint without the blocks or the accumulator's leaves below it, so no node can prove an ancestry through them.

**Fix.** The uploader writes the accumulator's leaves above its last volume to `ancestors/` before each checkpoint. The replay verifies them against the checkpoint's tip, and stores them.
Delaying the checkpoint until its packs exist would be simpler, but would lose the payments that only it has.

**Left.** The object has at most 262,144 leaves, and only those that the uploader has. A backup below them and above the last pack still needs a copy of the restored directory.

**Test.** `testing/system/recovery/test_restore_from_checkpoint_above_packs.py`.

**Cost.** One object with each checkpoint, of 33 bytes for each height. Earlier releases ignore it.
