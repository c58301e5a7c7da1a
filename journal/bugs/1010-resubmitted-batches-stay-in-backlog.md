# Bug 1010: an idle owner reports settled transactions as pending

A model tester found it while testing the fix of bug 987.

**How it showed.** `backlog_transactions` stayed at 40 or 80 after the transfers above a gap had settled through other lanes.

**Cause.** The owner keeps the resubmitted batches, because a peer may still fill the gap, and the status counted every held batch.
By reading, retention is bounded: C31 drops them within two replay windows.

**Fix** (C30). The count omits them from their resubmission until a batch links to the lane's finalized tip. They still count toward the lane's limits.

**Limit.** After a restart they count for 10 s, until they are resubmitted again.

**Test.** `testing/regressions/test_bug_1010_*.py`. It failed without the fix.

**Cost** (counted). No further message or write.
