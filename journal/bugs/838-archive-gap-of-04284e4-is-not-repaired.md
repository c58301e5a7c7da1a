# Bug 838: A gap that 04284e4 left in an archive is neither repaired nor reported, although every peer has the blocks

**Open.** A model tester found it on 3a4ee6e.

**How it showed.** After bug 304 under 04284e4, the upgraded node with `archive = true` still refuses heights 65 to 128, with no error in its metrics or status (2 of 2 runs). Released volumes without batches also stay so. The loss is permanent once the peers prune.

**Cause.** `list_required_gaps` (crates/storage/src/ledger/required.rs) starts at the retention floor, and `insert_block` refuses lower heights. `compute_archive_floor` passes heights that are neither stored nor released.

**Suggested fix.** Backfill and upload the catalog's gaps and its blocks without batches, also below the floor. Count them in a metric, with an alert.

**Test.** None yet.
