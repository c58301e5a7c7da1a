# Bug 3325: an urgent payment at one bank rejects another bank's queued payment

A model tester found it. **It is open.**

**How it showed** (measured). Only a net group could settle the queued payments of banks A and B. Between its quote and A's request for legs, B queued a payment with a higher priority that it could not pay.
B signed no leg, and about 29 s later A's payment was rejected with AM04, an hour before its deadline. No money was lost.

**Cause.** A quote reserves nothing. A releases its payments irrevocably, and B then selects its legs again from the changed queue.

**Options** (by reasoning; none was tried). B could return the time of its quote, and select only from the payments that were queued by then. That misses an approval, and any payment that spends B's funds meanwhile.
A complete fix needs a reservation at B that expires, or a way back into A's queue, and so a change of the protocol between gateways.

**Test.** `test_urgent_payment_after_a_quote_does_not_reject_the_other_banks_payment`, an extended test that is expected to fail. B queues the urgent payment while it holds back its verdict on A's offer.
