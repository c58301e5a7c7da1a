# Bug 871: `membership submit` reports a voided replacement of an operator key

A model tester found it beside the fix of bug 601. Two proposals gave one new key to different operators, and both were reported as in effect.

**Cause.** The check looked only for the new key.

**Fix.** The old key must also be gone.

**Test.** `testing/regressions/test_bug_871_*`. It fails on 53675a7.

**Cost.** None.
