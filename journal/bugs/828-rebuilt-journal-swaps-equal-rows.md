# Bug 828: a rebuilt journal exchanges the statuses of equal rows

A model tester found it in the first fix of bug 209. The correction of the row that was shown as rejected paid its invoice twice.

**Cause.** Equal rows that were new to a journal were numbered by label, so the result depended on which versions the journal had run.

**Fix.** See [bug 209](209-reordered-equal-rows-swap-status.md). The rebuilt journal reports both rows as `unknown`, and refuses the correction. A new batch numbers by line, as 04284e4 does.

**Test.** `test_bug_828_*` in `crates/cli/tests/operations/pay_copies.rs`. Without the fix, the rebuilt journal exited with 1. The tester's script requires that exit status, so it stops before its check.

**Cost** (counted). That of bug 209.

[Bug 882](882-copy-with-one-equal-row-claims-other-label.md) replaced this mechanism.
