# Bug 820: The SDK's statement shows a false debit for the issuer

Found on 04284e4 by a model tester. The only amount of the issuer's entry for a fund was the receipt's, beside an unchanged balance.

**Cause.** `StatementEntry` had no amount of its own.

**Fix.** `StatementEntry.amount` is the change of the balance.

**Test.** `test_bug_820_*` in `sdk/python/tests/test_sdk_views.py`, which failed with the SDK of 04284e4.

**Cost.** None.
