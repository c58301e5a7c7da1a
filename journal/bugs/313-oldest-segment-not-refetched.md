# Bug 313

Found in 04284e4 by a model tester. A lost oldest block segment was never fetched again.

**Cause.** The lowest required height was derived from the files that existed.

**Fix.** `history-start` records it (Y9).

**Cost.** One record file, written when the start changes. A segment that was lost under 04284e4 needs `archive = true`. Speed was not measured.

**Test.** `test_bug_313_*`. The one in `testing/system/storage/test_deleted_oldest_segment.py` failed on 04284e4.
