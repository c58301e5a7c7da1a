# Bug 1064: the repair of a damaged batch leaves its block unreadable

A model tester found it. 04284e4 has it too.

**How it showed** (measured). One byte of a finalized transaction was damaged at the archive node. A request for the block's transactions detected it, and the node fetched the batch again.
No metric showed a gap. After the peers had pruned the block, its receipts were lost (2 of 2 runs).

**Cause.** The block's record derives its receipts from the old location of the batch. Only the scrub decoded the block after finding a damaged batch, and otherwise it decoded one block in 16.

**Fix.** Four paths repaired only a part of the damage.

| Detected by | What stayed damaged | Now |
|---|---|---|
| A read through the manifest | The block | `read_located_batches` decodes the block before it changes the manifest |
| A read of receipts | The batch, until the next scrub pass | Inserting the block verifies its batches |
| A read of a recent batch by its hash | Both, until the next scrub pass | It verifies the batches of the block that finalized it |
| Nothing: later damage to an old copy, after a repair that left the block intact | The block, for 16 passes on average | Each pass decodes every block whose manifest is missing or newer than its record |

The last rule replaces the sampling. It also finds the blocks that an earlier release left in this state.

**Options** (by reading). Dropping the block after any damage to a batch would lose intact receipts if no peer has them. Rewriting it without derived receipts would not cover existing directories.

[Bug 1142](1142-damage-found-at-start-is-not-repaired.md) covers damage that the start or a commit finds.

**Tests.** `test_bug_1064_*` in `crates/storage/storage/tests`. Both failed without the fix.

**Cost** (not measured). The scrub decodes every backfilled block instead of one in 16, and no longer any block with its original manifest.
