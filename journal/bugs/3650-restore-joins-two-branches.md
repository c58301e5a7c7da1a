# Bug 3650: `node restore` installs a checkpoint above blocks of another branch

A model tester found it. **It is partly open.**

**How it showed** (measured, 5 of 5 runs). The restore succeeded despite `trusted_header`, and the node served a receipt of the other branch.

**Cause.** The fix of bug 3547 linked the checkpoint to the trusted header, but not to the ledger's head. Without that setting, AR19 never compared them.

**Fix.** A checkpoint skips a trusted header only if the ledger is at the genesis.

**Cost.** A backup below `trusted_header` whose next block the store lacks is refused again. So is a restore into an empty directory, if the store has [a gap below that header](3660-trusted-header-above-a-gap-blocks-restore.md).

**Open.** Without an unreached `trusted_header`, the checkpoint is still not compared with the head. The checkpoint's `ancestors/` could decide that. This was not tried.

**Test.** `testing/system/recovery/test_restore_of_other_branch.py`, whose case without the setting is an expected failure.
