# Bug 113: After `103 Early Hints`, the SDK takes another reference's denial for its own

Found on 04284e4 by a model tester. One interim response shifted all later responses on its connection, and an order was paid twice.

**Cause.** `http.client` skips only status 100. Both libraries compared only the number of items in a lookup's response.

**Fix.** The SDK skips up to 64 interim responses. Both libraries compare each item's sender and reference with the request, and the Rust
client also the id of a transaction's status. Accounts, receipts and statements were already bound to the request by their proofs.

**Test.** `test_bug_113_*` in `sdk/python/tests/test_order_outcomes.py`, which failed with the programs and the SDK of 04284e4. So did the
one in `test_sdk_connections.py`. The first asserts that nothing is submitted, so no entry node can mask the mistake.

**Cost.** None known.
