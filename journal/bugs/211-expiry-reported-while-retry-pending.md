# Bug 211: Expired bytes are reported as unpaid while the order's retry is pending

Found on 04284e4 by a model tester. `transfer --resend` and `group submit` exited with 1, and both orders then settled.

**Cause.** `Expired` describes one signing and consumes no reference.

**Fix.** Expired bytes with a reference give an unknown outcome. `Expired` remains for bodies of version 1 that no other signing can
replace.

**Test.** `testing/system/payments/test_expiry_with_pending_retry.py`, which failed with the programs and the SDK of 04284e4.

**Cost.** A program must cancel, or retry with the same reference, before it takes a new one.
