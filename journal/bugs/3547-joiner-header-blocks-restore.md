# Bug 3547: a node that joined with `trusted_header` cannot be restored from its store

A model tester found it.

**How it showed** (measured). With header 256, checkpoint 288 and the packs of heights 65 to 384, `node restore` failed with "no intact certified block 1 and no later checkpoint".

**Cause.** No checkpoint could skip an unreached header, and the store had no blocks that lead to it.

**Fix.** If nothing else advances the ledger, the replay follows the parent hashes from the lowest checkpoint at or above the header. If they reach it, it records the header as confirmed and installs that checkpoint. Otherwise the error names the setting.

**Test.** `testing/system/recovery/test_restore_above_trusted_header.py`.
