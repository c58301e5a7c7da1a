# Bug 208: an unknown row leaves a paid row `rejected`

A model tester found it on 04284e4. Beside one `unknown` row, the result file said `rejected` for a row that another copy had retried and paid.

**Cause.** The lookup of later generations was skipped once any row had stopped the run.

**Fix.** `confirm_rejections` (bug 207) runs whatever stopped the sending, and only its success permits `rejected`. The conditions for skipping the lookup are deleted.

**Test.** `test_bug_208_retried_row_is_settled_beside_an_unknown_row` in `crates/cli/tests/operations/pay_copies.rs`. With the program of 04284e4, the row was `rejected`.

**Cost.** None beyond that of bug 207.
