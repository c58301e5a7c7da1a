# Clients that pay once by reference

## Problem

In release 63c837c one payment that was signed at two heights settled twice, and a payment that never arrived needed the receipts of
1,024 blocks to be proved expired. Rule version 2 lets the ledger enforce one result per sender and reference, but only within its
window. The clients have to extend that to any time, and must not misread the new receipts.

## Decisions

The rejected options fell to counterexamples, and were not measured.

| Question | Rejected | Chosen |
|---|---|---|
| What a `duplicate` receipt gives | `Rejected`: released programs sign a replacement after it | The first receipt, or an unknown outcome. `wrong_key` and `expired` hide a settlement by other bytes in the same way, so they are looked up too |
| Whether a retry has the same fields | The receipt alone: it omits a new key, a hold's expiry and the hold that a post names, so a post of another hold read as settled | For those kinds, the body from its block, checked against the receipt's id |
| A node claims a receipt and does not prove it | Ignoring it: an honest node that crashed would cause a second payment. Failing: one liar would block every payment | Any node's verified receipts of that block decide |
| The lifetime of a retry | From the current height: every retry has new bytes, and each `duplicate` is charged to the budget for rejections | One of two constants after `unused_through`, so a retry usually has the same id |
| After a timeout | An automatic cancel: in a halt it races the payment, and turns a delay into a failure | The caller repeats or cancels |
| `sign_transactions` in Python | Bulks: released programs store and resend each transaction alone | Single signatures there, and bulks in `send_payments` |
| A group's references | One per row from the user: a sender that adds a leg could not cancel by one name | Each sender's first leg has the group's reference |

## A wrong guess

Submissions skip the read barrier, so transfers were assumed to work in a halt. But a new client's first read, for the signing
height, took the barrier. That read is now local.
