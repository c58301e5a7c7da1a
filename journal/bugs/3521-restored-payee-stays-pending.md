# Bug 3521: a restored payee keeps a settled payment pending

A model tester found it.

**How it showed** (measured). The payee's journal was restored to before an offer, and the payer repeated that offer after the order had settled. With a member's token the payee stayed `pending` for two lifetimes, and could not return the payment.

**Cause.** A credit settles only a record that exists when it is indexed. A member's token cannot look the order up, and the payer signed a cancel, which proves the result, only for an unpaid order.

**Fix.** The payer also signs it if exactly that order has settled. The order's key is used, so the cancel changes nothing.
An index of credits by reference would also cover the rest, but costs every payment a random write.

**What remains** (by reading). The payee stays pending if the payment was a leg, [if the payer has a new key](3622-restored-payee-after-a-key-rotation.md), or if the payer has lost its journal too and derives another order.

**Test.** `test_restored_payee_settles_an_offer_that_comes_after_its_credit`. **Cost:** one signature for each settled payment that the payee asks about.
