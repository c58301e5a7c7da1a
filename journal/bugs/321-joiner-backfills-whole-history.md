# Bug 321

Found in 04284e4 by a model tester. A joiner with a genesis checkpoint downloaded the whole history.

**Cause.** The blocks that it stored during its state sync set its lowest required height.

**Fix.** The history start is recorded only while the head is less than a day old (Y9, bug 313).

**Cost.** None. Speed was not measured.

**Test.** `test_bug_321_*`. The one in `testing/system/sync/test_backfill_range_of_joiner.py` failed on 04284e4.
