# Bug 3345: after a restore from a checkpoint above the last pack, other validators exit

A model tester found it. **It is open.**

**How it showed** (measured). Every disk was lost while the store's newest checkpoint, of height 96, was above its last pack, which ended at 64. One node restored that checkpoint.
Each validator with a backup of height 70 then exited at every start: "no peer proves within 20s whether the synced state descends from stored block 70". A copy of the restored node's directory worked.

**Cause.** The uploader writes a checkpoint without the blocks or the accumulator's leaves below it, so no node can prove an ancestry through them.

**Possible fix.** Upload the leaves above the last pack with the checkpoint. Delaying the checkpoint until its packs exist would be simpler, but would lose the payments that only it has.

**Test.** `testing/system/recovery/test_restore_from_checkpoint_above_packs.py`, an extended expected failure.
