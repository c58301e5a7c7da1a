# Bug 841: a row that 04284e4 added is paid beside its correction

A model tester found it in the fixes of bugs 107 and 111, after both machines were upgraded.

**Cause.** No version recorded the rejected row, so the correction did not close it. A retry read no versions.

**Fix.** Paying a row that the first file lacks needs a recorded version (K23). If the journal lacks the latest one, the retry is refused and the row is `unknown`.

**Test.** `test_bug_841_*` in `crates/cli/tests/operations/pay_copies.rs`. Without the fix, the retry exited with 0.

**Cost** (counted). A lookup of the versions in a run that retries an added row, or reports one as rejected.
