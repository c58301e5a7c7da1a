# Bug 1920: `restart propose --source` refuses the output directory of `node backup`

**Cause.** That directory has one subdirectory per backup, and the command took it for a data directory. `node restore --backup` accepts both.

**Fix.** It reads the latest backup, as `node restore` does. Adding every backup would make the operator name each old head that pruning has unlinked from the base.

**Test.** `test_directory_of_backups_adds_the_head_of_its_latest_backup` in `testing/system/recovery/test_proposal_reads_stores.py`.
