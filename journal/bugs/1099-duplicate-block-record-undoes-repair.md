# Bug 1099: A replaced block record undoes a repair

A model tester found it. It is a remaining case of [bug 1064](1064-batch-repair-leaves-block-unreadable.md). 04284e4 has it too.

**How it showed** (measured). Damage ended a replay, so the node committed the later blocks again. The scrub then found a damaged transaction in one of them, but nothing repaired it, and no metric showed a gap (2 of 2 runs).

**Cause.** `read_record` deleted only the newest record. The next scan of the segment restored the older one, which derives its receipts from the same transaction.

**Fix.** A segment remembers which record each one replaced. After deleting a damaged record, the same read verifies the replaced one. This applies to manifests too.

**Options** (by reading). Deleting every record of the height could delete the last intact copy. Deleting at the append would not cover existing directories.

**Cost** (counted). One map entry for each replaced record of a cached segment.

**Test.** `test_bug_1099_a_replaced_record_does_not_restore_a_damaged_block`.
