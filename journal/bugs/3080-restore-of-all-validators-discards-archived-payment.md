# Bug 3080: the documented restore of all validators discards an archived payment

A model tester found it on c2c08686.

**How it showed.** All validators were restored from backups, with `replica.resolved_fork_height` as the guide said. They finalized a new branch without a payment that their store held.

**Cause.** That of [bug 1201](1201-restore-loses-archived-payment.md): nothing read the store above the node's head.

**Fix.** C33, AR18 and AR19 ended it: see [restore.md](../restore.md). A restart manifest has replaced that setting. With the manifest in its place, the tester's script keeps the payment.

**Test.** `test_archived_payment_survives_the_restore_of_plain_copies`, and `test_only_a_restored_validator_waits_for_an_unreadable_store`.
