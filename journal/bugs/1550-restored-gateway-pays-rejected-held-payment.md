# Bug 1550: a restored gateway pays a held payment that it had rejected

A model tester found it on 61fe9b97.

**How it showed** (measured). A payment with a `deadline` is released, and rejected with AB05 because the payee's gateway is down. The bank pays a replacement under a new id. One lifetime later a backup from before the release is restored. The gateway releases the rejected id by itself, or on an unchanged resend if the backup lacks it. It settles, and the payee gets 3,000.00 for 1,500.00. Without the restore, or without the `deadline`, it stays rejected.

**Cause.** `release_records` gives a held payment a new order time, and searches only the statement, which has no rejections. `cannot_exclude` applies only to a new journal. The payee's journal repeats any refusal that it knows, but it never saw this offer.

**Fix.** A held payment's order has the block time of its first release marker in the account's statement, so a restored journal derives the same order. The statement's cancels are adopted too. [gateway.md](../gateway.md) has the options.

**Test.** `test_bug_1550_*` in `testing/system/gateway/test_gateway_journal_restore.py`.
