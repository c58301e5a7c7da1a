# Bug 307

Found in 04284e4 by a model tester. The widest catalog of a shared store had a gap, and restoring it hid history.

**Cause.** A name shows no gap, and only one catalog was used.

**Fix.** The node merges volumes from several catalogs (AR12, bug 306). Two damaged local copies no longer prevent a start.

**Cost.** That of bug 306. Speed was not measured.

**Test.** `test_bug_307_*`. The one in `testing/system/archive/test_catalog_restored_from_another_node.py` failed on 04284e4.
