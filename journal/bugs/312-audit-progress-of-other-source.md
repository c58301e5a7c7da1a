# Bug 312

Found in 04284e4 by a model tester. `audit` passed an incomplete store with the progress file of another.

**Cause.** The file did not name its source, and outlived a finished audit.

**Fix.** It records the canonical directory or the bucket, and is deleted when the audit passes.

**Cost.** Progress files of earlier releases are refused. Speed was not measured.

**Test.** `test_bug_312_*`. The one in `testing/system/audit/test_audit_progress_per_source.py` failed on 04284e4.
