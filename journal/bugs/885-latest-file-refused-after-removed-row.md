# Bug 885: after a rejected row is removed, other machines refuse the latest file

A model tester found it in the fix of bug 881, which caused it.

**Cause.** A removal records no version. A copy took the file for an earlier release's edit, and could not record it without the removed row.

**Fix.** A run that adds and pays no such row continues if it cannot record the version. Recording every removal was rejected, because that closes the row for good.

**Test.** `test_bug_885_*` in `crates/cli/tests/operations/pay_copies.rs`. It fails on 07e1704.

**Cost.** None.
