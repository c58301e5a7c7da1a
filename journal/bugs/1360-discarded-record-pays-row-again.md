# Bug 1360: `pay` paid a row twice after a restart had discarded its batch record

Found by a model tester. The row settled again under the discarded record's time. A rerun one lifetime later stored a new record, and so made a new order.

**Fix.** A restart voids every earlier order (F13), and `pay` signs no row ahead of the chain's time (O14). The first fix searched the rows' references, and so trusted a node.
[restart-voids-orders.md](../restart-voids-orders.md) has the options.

**Test.** `test_payment_file_that_runs_during_*` in `testing/system/recovery/test_recovery_procedure.py`, and `test_restart_voids_orders.py` beside it.
