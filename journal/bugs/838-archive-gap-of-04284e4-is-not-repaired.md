# Bug 838: A gap that 04284e4 left in an archive is neither repaired nor reported, although every peer has the blocks

A model tester found it on 3a4ee6e.

**How it showed.** After bug 304 under 04284e4, the upgraded node with `archive = true` still refuses heights 65 to 128, with no error in its metrics or status (2 of 2 runs). Released volumes without batches also stay so. The loss is permanent once the peers prune.

**Cause.** `list_required_gaps` (crates/storage/storage/src/ledger/required.rs) starts at the retention floor, and `insert_block` refuses lower heights. `compute_archive_floor` passes heights that are neither stored nor released.

**Fix.** With `archive = true`, backfill stores a gap's blocks below the retention floor, anchored at the archived child, and the uploader archives them (AR15). A gap that no peer has raises
`QledgerArchiveFailing`. Lowering the floor instead would hide the archive above the gap from searches.
A released volume without batches returns to the ledger when the scrub finds it, and is replaced once backfill has completed it (AR16).

**Cost.** Pruning pauses until the repair is released. After a restart in that time, searches above the gap are refused until then.
A completion needs the disk space of one volume, and happens only when the scrub reaches the volume and peers have all of its batches.

**Test.** `test_bug_838_*`. The one of the gap in `testing/system/archive/test_archive_gap_repair.py` failed before the fix.
