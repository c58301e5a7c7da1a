# Bug 853: after an unfinished `pay --cancel`, a plain run pays the row

A model tester found it in the fix of bug 206, by reading. The row had been rejected and then paid with `transfer`, so it was paid twice.

**Cause.** The journal recorded the cancel's generation like a payment.

**Fix.** It records the intent. Only `--retry-rejected` signs that generation as a payment.

**Test.** `testing/regressions/test_bug_853_*`. It fails on 53675a7.

**Cost.** None.
