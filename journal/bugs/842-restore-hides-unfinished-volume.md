# Bug 842: A restore from a backup hides the archive's unfinished volume

A model tester found it. It is a remaining case of bug 306.

**How it showed.** A node uploads segments of a volume that it has not finished, and is restored from an earlier backup. Its peers have pruned those heights. It refuses them for good,
although its store holds them.

**Cause.** The store's catalogs list only finished volumes.

**Fix.** The uploader looks for the last block of each gap in the store's packs, and for missing batches, and stores them in the ledger after the checks of backfill (AR14). That needs no catalog, so it
also recovers the unreleased volumes of 04284e4. A catalog for each segment was considered: it would not cover those.

**Cost.** Up to two list requests a second while a node backfills, and one for each permanent gap every 10 minutes.

**Test.** `test_bug_842_*`. The one in `testing/system/archive/test_unfinished_volume_after_restore.py` failed before the fix.
