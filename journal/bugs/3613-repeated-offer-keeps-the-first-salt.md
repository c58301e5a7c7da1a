# Bug 3613: a repeated offer keeps the first salt

A model reviewer found it by reading the fix of [bug 3230](3230-payee-rejects-a-resend-with-a-later-time.md).

**How it shows** (by reading). After the payer has lost its journal and changed its key, the payee reports the payment as verified, with a salt that fails `message verify`.

**Cause.** A later offer replaced the transaction ids, but not the salt from which they derive.

**Fix.** It replaces both.

**Test.** `test_repeated_offer_replaces_the_salt_unless_its_time_is_invalid`. Without the fixes it stops at the assertion of bug 3612. **Cost:** none.
