# Bug 217: `get_account` raises `not_found` without a proof

Found on 04284e4 by a model tester. A 404 for a block looked like an account's proved absence.

**Cause.** A node's error code was passed on unchanged.

**Fix.** The SDK raises `UnavailableError` for a node's `not_found`. The Rust `get_account` reports it as an invalid response.

**Test.** `testing/system/light_client/test_account_absence_proof.py`, which failed with the programs and the SDK of 04284e4.

**Cost.** None.
