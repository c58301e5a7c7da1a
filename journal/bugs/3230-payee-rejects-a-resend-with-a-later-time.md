# Bug 3230: the payee's gateway reports a settled resend as rejected

A model reviewer found it by reading. It was a known issue without a test.

**How it showed** (measured). The payer's gateway lost its journal while an accepted order was open. Its bank resent the id with a `created_at` 25 s later, and the payee accepted again.
The first order's time expired, and then the second order settled. The payer answered `settled`, and `/v1/incoming-payments` gave a final `rejected`, although the money had arrived.

**Cause.** A repeated offer got the first verdict, but the payee kept only the first offer's time. It took the expiry of that time for the payment's result.

**Fix.** An accepted payment takes the time and transaction ids of its latest order before the verdict is sent. The payee stores a rejection only if that time is unchanged since its lookup,
and once its copy of the statement has reached the proof's height. The copy shows whether an offered order with an earlier time has settled.

**Options** (by reasoning). Refusing the second offer would reject a payment that fences are meant to complete. Taking the time of the last offer to arrive is wrong if the lost journal's offer is delayed.

**Test.** `test_payee_does_not_reject_a_resend_when_its_first_order_expires`, which fails before the fix. No test has the race between a lookup and an offer, or a resend with an earlier time.

**Cost** (counted). An incoming rejection waits for the next poll of the statement, up to 200 ms, and stays pending while the statement is unavailable. Settlements are unchanged.
