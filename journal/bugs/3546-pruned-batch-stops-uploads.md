# Bug 3546: a block whose batches every peer has pruned stops all uploads for an hour

A model tester found it.

**How it showed** (measured). An observer with a store was killed under load, and returned after its peers' retention. It had uploaded nothing after 90 s and 900 blocks.

**Cause.** The uploader learned only of blocks that every peer lacks, and not of such batches.

**Fix.** Backfill records them in the ledger too. The release still waits for them (AR3), and uploads the volume again if they arrive.

**Left.** Backfill asks at most 8 peers for a batch in one pass, so with more sources only the hour applies.

**Test.** `test_bug_3546_*` in `crates/storage/archive/tests/archive/recovery.rs`.
