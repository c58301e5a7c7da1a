# Bug 3522: after a restore, returns exceed their payment

A model tester found it.

**How it showed** (measured). Both journals were restored to between a payment of 100.00 and its return. A second return of 100.00 with a new id settled. One restore sufficed if the other bank had no gateway.

**Cause.** The limit summed only the journal's payments. Its copy of the statement had the first return, but nothing read it.

**Fix.** The returning gateway also counts the statement's later returns to that bank which the journal has lost. An entry does not name its payment, so an excess is not proved, and gets `cannot_exclude` instead of AM09.
A resend of the lost return journals it again, and ends that. Reading each link instead would need a node that still has the transaction, inside the journal's write transaction.

**What remains** (by reading). A lost return whose order is still open is in no statement, and fences stop only the same id. The guide lists that case.

**Test.** `test_restored_journals_do_not_return_a_payment_twice`.

**Cost** (counted). One query of a small partial index for each return. Until the lost returns are resent, a valid return to the same bank can be refused.
