# Bug 1201: the restore of all validators loses an archived payment

A model tester found it on c2c08686.

**How it showed.** Four validators with an archive store were backed up with `cp`. A payment settled and its block was uploaded. All were killed, restored and started.
The chain resumed within 6 s on a new branch without the payment, and `status` said `live`.

**Cause.** The recovery of a signer asked only validators, and all of them were restored. Nothing read the store above the node's head.

**Fix.** C33, AR18 and AR19: see [restore.md](../restore.md).

**Test.** `test_archived_payment_survives_the_restore_of_plain_copies`. On c2c08686 it fails with a balance that lacks the 777 (measured, 1 run).
