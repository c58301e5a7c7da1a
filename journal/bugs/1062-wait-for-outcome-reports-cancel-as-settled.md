# Bug 1062: The id of a cancel is reported as settled

Found by a model tester.

**How it showed.** `wait_for_outcome` returned `Settled` for the `transaction_id` of a row that `pay --cancel` had cancelled.

**Cause.** `resolve_receipt` returned a conclusive receipt without applying K18. The Rust client's `get_transaction` had the same shortcut.

**Fix.** Both give `Cancelled`. For the cancel of a post or void that its hold names, both give an unknown outcome, also after the hold's release.
A later model tester found that the submission of a signed cancel still gave `Settled`. Both libraries now apply K18 to it too.

**Tests.** `test_bug_1062_*` in `sdk/python/tests/test_sdk_payments.py` and `crates/cli/tests/operations/references.rs`.

**Cost** (counted). No further request, except for that lookup.
