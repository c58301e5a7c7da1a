# Bug 918: an owner deletes a finalized batch below a gap in its lane

The simulator found it with damaged batches, in seed 100,025,904 with the fix of bug 893. It has not been shown on real processes.

**How it showed.** The copies of all four other validators were damaged, and the owner deleted the last one at the block's commit (simulated). Receipts and balances do not depend on it.

**Cause.** Below a gap, the owner cannot tell whether the block includes a batch. It resubmits the transactions with `DropBatches`, which also deletes the batch.

**Fix.** The owner resubmits such a batch with `ResubmitBatches`, and keeps it as other validators do (C26).

**Test.** `test_bug_918_*` in `crates/protocol/replica/tests/protocol/lost_backlogs.rs`, seen to fail.

**Cost.** A batch that was in fact orphaned stays on the owner's disk until its segment is pruned. Not measured.
