# Bug 851: two versions of a file report opposite statuses for equal rows

A model tester found it in the fix of bug 209, with a randomized workload. One machine added a third equal row, and both then retried at once.

**Cause.** A sender's one pairing marker had the list of its equal rows in its reference. Two versions had different references, so both markers settled.

**Fix.** Each payment of such a row has its own marker, whose reference depends only on that payment. One marker for each group was rejected: an added row would change its digest, and a single machine would lose its own labels.

**Test.** `testing/regressions/test_bug_851_*`. It fails on 53675a7.

**Cost** (counted). Equal rows with different labels take two transactions each.

[Bug 882](882-copy-with-one-equal-row-claims-other-label.md) replaced this mechanism.
