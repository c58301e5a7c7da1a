# Bug 907: in the Rust library, one order from before the retention makes the others unknown

A model tester found it. `send_payments` of three orders returned `Unknown` for all, in every retry, because the nodes had pruned the bound of one. The SDK decided the other two, but see [bug 947](947-one-old-order-blocks-sdk-send-payments.md).

**Cause.** A node's whole answer was discarded if it lacked the history of any payment.

**Fix.** The lookup records which nodes lack each payment's history. Payments with the same missing nodes then take steps 4 and 5 of K17 together, and apart from the others,
so an old bound no longer extends the statement that they need. The legs of a group stay together. A signing still needs every node's denial.

**Test.** `test_bug_907_*` in `crates/node/api/tests/api/client_creation_time.rs`, with a pruned node alone and beside an archive node.

**Cost.** None for a batch whose payments all have their history.
