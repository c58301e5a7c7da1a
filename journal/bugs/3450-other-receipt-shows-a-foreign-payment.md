# Bug 3450: a member reads a payment between two other members

A model tester found it in the fix of [bug 3330](3330-retry-with-another-creation-time-pays-again.md).

**How it showed** (measured). A member submitted a group with another member's signed leg, whose sender had used that reference before. `Mismatch` contained that unrelated receipt, with its recipient and amount.
The leak existed within one lifetime, and the fix of 3330 extended it to the node's whole disk.

**Cause.** The extra receipts of O8 lost only their balances. Nothing applied PR2 to them. By reading, the view of a foreign `duplicate` also described the first payment.

**Fix.** The one function that finds these receipts omits those that the caller may not read. The view of a foreign duplicate describes only its own receipt.

**Test.** `test_bug_3450_*` in `crates/node/api/tests/api/member_token.rs`.

**Cost.** Such a member gets no proof of the other payment, so after one lifetime its outcome is unknown, where it was `Mismatch`. A foreign sender's cancel is reported to it without that payment.
