# Bug 1581: a gateway pays a refused return after its journal is restored

A model tester found it by reading the fix of bug 1550.

**How it showed** (measured). A return with a `deadline` arrives one lifetime after its `created_at`, and before its payment. It is rejected. After a restore from an earlier backup and the payment's arrival, an unchanged resend settles.

**Cause.** A return that would be held, and that `check_return` refuses, was cancelled at its `created_at` without a release marker. That cancel expired, so the statement had no entry for it, and the resend got a new order time.

**Fix.** The marker precedes that cancel, as for every other held payment.

**Test.** `test_bug_1581_*` in `testing/system/gateway/test_gateway_journal_restore.py`.
