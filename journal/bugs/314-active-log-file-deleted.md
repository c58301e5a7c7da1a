# Bug 314

Found in 04284e4 by a model tester. A node kept writing to a deleted batch segment, and stopped at a deleted block segment.

**Cause.** The writers never checked that their path still existed.

**Fix.** The block, batch and membership logs write a deleted file again from their descriptor.

**Cost.** One `stat` per append. Speed was not measured.

**Test.** `test_bug_314_*`. The one in `testing/system/storage/test_deleted_active_segment.py` failed on 04284e4.
