# Bug 1341: a row with recipient 4294967295 blocked its batch

Found by a model tester. It is fixed.

**How it showed.** The row was `mismatch` with exit status 5, instead of `rejected`. A mismatch stops every later run of the batch.

**Cause.** That id is `NO_ACCOUNT`, so the receipt's view has no recipient, and `pay` took it for a foreign order's.

**Fix.** `pay` reads a rejected transfer without a recipient as one to that id.

**Tests.** `test_bug_1341_*` in `testing/system/payments/test_payment_files.py`.
