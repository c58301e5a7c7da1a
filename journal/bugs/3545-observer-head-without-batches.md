# Bug 3545 (open): an observer's backup can end with blocks that lack their batches

A model tester found it.

**How it shows** (measured). Under load, `audit` failed at one of the last three heights in about two of three backups of an observer.
After the loss of the validators' disks, a restart kept that head. No node had its transactions, so an audit from the genesis fails there from then on. The receipts are kept.

**Cause.** An observer stores a block before its batches. `create_backup` counts such blocks, and `restart propose` does not ask whether a source has their batches.

**Considered,** not built. Repeating a pass until its last block is complete never ends under load. Omitting those blocks would lose final payments that only the backup may have.
The backup could instead wait for the batches of the blocks that it has copied, and an audit could end at the last complete block.

**Test.** `testing/system/audit/test_audit_of_observer_backup.py`, an extended expected failure.
