# Bug 326

Found in 04284e4 by a model tester. The scrub needed minutes for a small checkpoint.

**Cause.** Each window bucket was one step, charged as 256 KiB.

**Fix.** A step verifies chunks until it has read that much.

**Cost.** None. Speed was not measured.

**Test.** `test_bug_326_*`. The one in `testing/system/storage/test_scrub_rate.py` failed on 04284e4.
