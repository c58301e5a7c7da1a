# Bug 3382: after a disk replacement, a gap of the store is never fetched

A model tester found it. It is what remains of [bug 3084](3084-archive-gap-while-holder-is-stopped.md).

**How it showed** (measured). A node's store had a gap, and only the store had some later blocks. After the node's disk was replaced, it did not fetch the gap from its connected holder in 90 s.
It stopped pruning, and advised `first_required_height`, which would abandon the gap.

**Cause.** `list_insertable_gaps` ignores archived heights above the retention floor, so the recovered volumes merge with the real gap. Backfill starts at the top of that range, which no peer has.

**Fix.** A gap ends before each archived range. Whenever the catalog's heights change, the uploader reads the archived child of each gap, which lets backfill verify the gap's last block.

**Tests.** `test_bug_3382_*` in `crates/storage/archive/tests/archive/recovery.rs`, and the tester's `testing/system/archive/test_gap_below_recovered_volumes.py`.

**Cost.** One read of the store for each such gap.
