# Bug 306

Found in 04284e4 by a model tester. A restored node answered 410 for the history that it had archived after the backup.

**Cause.** Nothing compared the local catalog with the store.

**Fix.** The node adopts the volumes that it lacks from the store's catalogs (AR12), which it now also writes when it finishes a volume. A first version would have adopted the abandoned branch of a fork, so a catalog is compared with the stored blocks. The scenario test also showed that the uploader found the blocks of a lost batch file one per retry, so it now reads the rest of the segment. Options considered, not built: a merge command is a manual step, and signed catalogs exclude those of 04284e4 and of rotated keys.

**Cost.** The store's catalogs are trusted for those heights, as the manual copy was. Segments of an unfinished volume are in no catalog, and need a peer. Speed was not measured.

**Test.** `test_bug_306_*`. The one in `testing/system/archive/test_archive_across_restores.py` failed on 04284e4.
