# Bug 830: a replaced row is reported as cancelled

A model tester found it on 04284e4 and later. A copy of the first file reported `rejected` for a row whose correction had settled.

**Cause.** The result file did not distinguish a row's marker from a cancel.

**Fix.** Such a row is `unknown`, with the reason `replaced`, and so are the rows that equal it (K22).

**Test.** `test_bug_830_*` in `crates/cli/tests/operations/pay_copies.rs`. Without the fix, the copy exited with 1.

**Cost** (counted). A report reads the body of each cancelled row, so it needs a node that stores that block. A replaced version exits with 3.
