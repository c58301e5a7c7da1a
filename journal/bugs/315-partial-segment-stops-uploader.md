# Bug 315

Found in 04284e4 by a model tester. With `archive = true`, one repaired block stopped uploads and pruning.

**Cause.** A range counted as whole only if it reached the end of its segment.

**Fix.** A range also ends at an uploaded height. A wait that stalls is an error, and lasting errors are a `problem`.

**Cost.** None. Speed was not measured.

**Test.** `test_bug_315_*`. The one in `testing/system/archive/test_upload_after_block_repair.py` failed on 04284e4.
