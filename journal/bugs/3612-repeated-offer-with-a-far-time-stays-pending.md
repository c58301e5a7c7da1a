# Bug 3612: a repeated offer with a far later time keeps the payee's payment pending

A model reviewer found it by reading the fix of [bug 3230](3230-payee-rejects-a-resend-with-a-later-time.md).

**How it showed** (measured). The payee accepted a repeated offer whose time was a year ahead. It would have waited that long for the order's expiry.

**Cause.** The payee's checks rejected the offer, but the journal answered with the first verdict, and adopted the time.

**Fix.** A later offer that those checks reject gets that rejection, and changes nothing in the journal. The ledger still decides the first order.

**Test.** `test_repeated_offer_replaces_the_salt_unless_its_time_is_invalid`, which fails without the fix. **Cost:** none.
