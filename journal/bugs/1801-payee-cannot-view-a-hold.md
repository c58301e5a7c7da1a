# 1801: a hold's payee cannot read its state with a member's token

A model tester found it. **It is fixed for a released hold, and open for an open one.** No answer is wrong.

**How it showed.** `qledger receipt HOLD_ID` exited with 3, and `get_payment_view` failed with `forbidden`, also after the post.

**Cause.** Both clients looked the hold up by its sender's slot and reference, which only the sender's member may do.

**Fix.** After that refusal they take the release's height from the node's view of the hold, and prove the release from the member's own receipts of that block. The node shows nothing new.

**What remains.** Only its slot proves that a hold is open. A read certificate has the whole slot, which names the payer's member, so the node cannot give it to the payee (PR2). A fix needs a new kind of fact (PR5).
The SDK returns an incomplete view, the Rust client `NoRelease`, and the command exits with 3, as for every open hold.

**Tests.** `test_payee_reads_the_state_of_a_released_hold`, and the expected failure `test_payee_proves_that_a_hold_is_open`, in `testing/system/payments/test_confidentiality.py`.
