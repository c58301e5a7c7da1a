# Bug 3040: an import file or a download fills the disk, and the node exits at every start

A model tester found it on c2c08686. It breaks D4.

**How it showed on version 4** (measured, 4M accounts, ext4, one run each).

| Case | Before | After |
|---|---|---|
| Rule version 4, a killed child process, 164 MiB free | The node keeps running. The import file has no accounts, and the script's first child may be the guard | Not run again |
| Rule version 3, a restart, 164 MiB free | It exits at 4 of 4 starts, with a full disk | It follows the chain, and names the import file in its executor's failure |
| A state sync of 61 MiB, 46 MiB free | It exits at 3 of 3 starts | It catches up by blocks |

**Cause.** `allocate_file` ignored the failure of `fallocate`, which on ext4 first takes all free blocks, and no writer checked the free space. A log's write failed meanwhile, which is fatal.
A failed download was fatal too, and its parts stayed.

**Fix.** `check_free_space` (`crates/storage/files/src/free_space.rs`) precedes each allocation, the partial export and a split download as a whole. The file must leave its own size free, and at most 1 GiB.
A node with a state deletes a download that does not fit, and fetches blocks. A fixed reserve would refuse a small import on a small disk, and so stop a validator's votes for nothing.

Checkpoints, their parity and their copies have no such check. A disk that cannot hold them still stops the node, as documented.

**Tests.** `test_bug_3040_*` in `crates/storage/files`, and the extended `testing/system/storage/test_state_sync_without_space.py`.

**Cost.** An import or download that would just fit is refused. The disk sizing lists the reserve.
