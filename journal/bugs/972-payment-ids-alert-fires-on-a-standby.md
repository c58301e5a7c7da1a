# Bug 972: `payment_ids_missing` stays 1 on a healthy standby

A model found it in the fix of bug 934.

**How it showed.** The metric was 1 on a standby, which fires `QledgerPaymentIdsMissing` after ten minutes.

**Cause.** The metric is 1 until the node has caught up, and a standby has no peers until the failover.

**Fix.** A standby omits the metric. 0 was rejected: it is the signal to replace the next disk, and a standby may hold no payment ids.

**Cost.** None expected (not measured).

**Test.** `test_bug_972_*` in `testing/regressions`.
