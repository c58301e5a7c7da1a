# Bug 3542: a backup that overlaps a state sync cannot be restored

A model tester found it.

**How it showed** (measured). `node backup` exited with 0 at height 139, and `node restore` then said "the backup ... is damaged: block 2 is unusable".

**Cause.** A pass was repeated only after a deletion. It listed the checkpoints before the sync and the blocks after it, so the copy lacked the checkpoint of its last blocks.

**Fix.** A pass is also repeated if its last blocks follow a gap above the height that the directory had before the pass.

**Test.** `testing/system/recovery/test_backup_during_state_sync.py`, which pauses the backup with a file lease.
