# Bug 316

Found in 04284e4 by a model tester. After a period with `retain_heights`, the uploader stopped silently.

**Cause.** It waited for the index of pending segments whose blocks were pruned.

**Fix.** It drops such pending segments, reports an error, and archives what the disk has.

**Cost.** The node does not serve the dropped packs. An audit still reads them. Speed was not measured.

**Test.** `test_bug_316_*`. The one in `testing/system/archive/test_upload_after_retention.py` failed on 04284e4.
