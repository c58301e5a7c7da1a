# Bug 2073: `restart propose` skips the latest backup if an earlier one is higher

Found by a model tester. It is fixed.

**How it showed** (measured). A node made a backup at height 42. A quorum was rolled back, a payment settled on the new branch, and the node made a backup at height 5 in the same `--output`, without a warning.
Then the disks of that branch were lost. `node restore` took the backup of height 42, as documented.
With that directory as `--source`, the proposal printed only `KEPT as the base`, and wrote a manifest. With the latest backup's own path, it showed the payment as discarded.

**Cause.** The recovery page says that the directory stands for its latest backup. `find_latest_backup` sorts the names `INCARNATION-HEIGHT-TIME`, so it returns the highest. After a fork those differ.

**Fix.** The directory also stands for each backup whose head the next one neither has nor has pruned. Reading every backup would make the operator name each pruned one with `--discard`. What remains: a rollback between two backups, if the later one has pruned that height.

**Test.** `test_bug_2073_*` in `testing/system/recovery/test_recovery_reports.py`.
