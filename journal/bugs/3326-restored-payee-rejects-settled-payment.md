# Bug 3326: a restored payee reports a settled payment as rejected

A model tester found it.

**How it showed** (measured). The payee's journal was restored while an accepted order was open, and its bank refused the payer's repeated offer. The first order executed before the payer's cancel.
The payer answered `settled`, the payee answered `rejected`, and the credit's entry had no `instruction`.

**Cause.** The payee journaled a refusal as a final decision without a ledger proof. That assumes that no earlier journal has accepted the payment.

**Fix.** A refused offer gets the stage `refused`, and stays pending until the ledger decides it, as an accepted one does. Repeated offers still get the refusal. The same holds for a return that a restored journal refuses because it lacks the original.
Two refusals stay final at once: the directory's, which gives no order to look up, and that of an order time ahead of the payee's clock, which an earlier journal has refused too.

**Options** (by reasoning). Letting a credit replace a final refusal is smaller, but the bank may have read `rejected` by then.

**Test.** `test_restored_payee_does_not_reject_a_settled_payment_whose_second_offer_it_refused`, which fails before the fix.

**Cost** (counted). The payee reports a refusal as `rejected` at least 3 s later, and with a member's token only once the payer's gateway answers. The API has one more stage.

**Left** (by reading). With a member's token, an offer that first reaches a restored journal after its credit was indexed stays pending at the payee. Its entry has the instruction.
