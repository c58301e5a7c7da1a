# Bug 221: One payment's failure becomes the outcome of others

Found on 04284e4 by a model tester. A failing key raised in concurrent calls, and one unavailable body made a whole chunk unknown.

**Cause.** Errors were handled for a batch or chunk.

**Fix.** A key's exception goes to its own call. A missing body or an unverified reference makes only its own order unknown, in both
libraries.

**Test.** `testing/system/clients/test_sdk_call_isolation.py`, which failed with the programs and the SDK of 04284e4.

**Cost.** None.
