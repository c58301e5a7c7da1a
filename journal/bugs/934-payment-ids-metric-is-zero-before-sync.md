# Bug 934: `payment_ids_missing` is 0 on an emptied node

A model tester found it in the fix of bug 915.

**How it showed.** The metric was 0 until the state sync ended, and 0 is the signal to replace the next disk.

**Cause.** It covered only gaps below the head, and a ledger at the genesis has none.

**Fix.** It is also 1 until the node has caught up. A second condition in the guide was rejected as a manual step.

**Cost.** Its alert also fires for a node that has not caught up for ten minutes (not measured).

**Test.** `testing/system/archive/test_payments_after_disk_replacement.py`.
