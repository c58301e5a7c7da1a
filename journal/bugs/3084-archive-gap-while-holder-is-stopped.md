# Bug 3084: a short stop of the only holder leaves a permanent gap in the store

A model tester found it on c2c08686.

**How it showed.** An archiving validator returned after its peers had pruned a block. The observer that held it was stopped for 30 s. Afterwards the validator answered 410, and `audit` of its store failed.

**Cause.** Once every connected peer lacked the block, the node gave up both the upload and the backfill: it released the volumes above the gap, and backfill asks for nothing below the retention floor.

**Fix.** AR3. Uploads still skip the gap, because they destroy nothing and protect the later blocks. But no volume is released above it, so backfill keeps asking. The same holds for missing batches.
Only `first_required_height`, which an operator already had to set after a permanent gap, ends that wait. A longer timeout would only move the loss.

**Tests.** `test_bug_3084_*`.

**Cost.** With a gap that no node can fill, the disk grows until an operator sets `first_required_height`. The node alerts meanwhile, and its scrub of the store pauses.
A gap below what an earlier release has pruned still needs `archive = true`.
