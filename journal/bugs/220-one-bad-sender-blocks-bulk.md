# Bug 220: One bad sender keeps a whole bulk unpaid

Found on 04284e4 by a model tester. 100 valid payments stayed unknown in every retry.

**Cause.** A node refuses a bulk whole, and the clients put all senders of one key into one.

**Fix.** After such a refusal both libraries sign one bulk for each sender and kind. In Rust, a body that cannot be built or signed fails
only its own payment or bulk.

**Test.** `testing/system/payments/test_bulk_with_refused_sender.py`, which failed with the programs and the SDK of 04284e4.
`crates/cli/tests/operations/exactly_once.rs` covers the Rust client.

**Cost.** One more request, and more signatures, after a refusal.
