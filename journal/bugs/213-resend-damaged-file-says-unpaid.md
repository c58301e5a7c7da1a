# Bug 213: Damaged stored bytes are reported as expired or cancelled

Found on 04284e4 by a model tester. One flipped bit in a settled transfer's reference gave "will never settle".

**Cause.** Nodes answer `expired` before they check a signature, and the clients checked it only after `invalid_signature`.

**Fix.** Both clients verify the signature before they cancel stored bytes, and before they report an expiry or another transaction's
negative result.

**Test.** `testing/system/payments/test_resend_of_damaged_file.py`, which failed with the programs and the SDK of 04284e4.

**Cost.** One signature check on those paths.
