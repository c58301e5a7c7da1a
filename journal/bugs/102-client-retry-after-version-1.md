# Bug 102: A retry pays an order again that settled with a version 1 body

Found on 04284e4 by a model tester. Through a node that was backfilling, `transfer --created-at` debited the order twice.

**Cause.** A body of version 1 consumes no payment id, so only the entry node's lookup stops its retry. Both clients always waived that
node's `history_incomplete`.

**Fix.** The verifying clients never send the waiver. Only `RawClient::submit_batch`, for generated load, does.
[Rule version 3](../rule-version-3.md) excludes the second debit without relying on the entry node.

**Options,** compared by reasoning only. A waiver for references that the client has just drawn would be safe. It needs a flag on every
transaction of a shared request, and would help no order with a caller's reference.

**Test.** `test_bug_102_*` in `sdk/python/tests/test_order_outcomes.py`, which failed with the programs and the SDK of 04284e4.

**Cost.** A node that lacks part of the last day admits nothing from these clients, so they need another listed node. Not measured.
