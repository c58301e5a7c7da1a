# Incomplete views of rejected transactions

An independent black-box checker, written for 04284e4, rejected 66 of about 92,000 payment views of c2c08686 under rule version 2. Those inspected were incomplete views of a
rejected transaction, soon after its block. **The checker is stale, and the views are right.**

- The checker accepts the state `unknown` only for a `duplicate` or a hold. db0049d7, between the two releases, extended W1 and W2: `wrong_key` and `unknown_sender` consume no reference,
  so another signing can still settle, and their view is `unknown` until the reference has a result. `rejected` there would have allowed a second payment.
- The checker's workload produces such receipts. It races a key replacement with a rotation and a transfer that the old key signed, and reads each view in the submission's answer.
- Its predicate was run on every incomplete view of a rejection in `spec/payment-view-vectors.json`. It accepts "duplicate alone", and rejects "wrong_key alone", "unknown_sender alone" and
  "post named by its hold, alone", which are the three cases of that commit.

The recorded histories were not available, so the 66 views were not matched one by one. Under rule version 4 a body with the wrong key has no receipt.
