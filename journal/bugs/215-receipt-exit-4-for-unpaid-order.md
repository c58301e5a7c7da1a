# Bug 215: `receipt --output` exits with 4 for an unpaid order

Found on 04284e4 by a model tester. A failed write turned statuses 1 and 3 into 4.

**Cause.** The write's error was returned before the view's status.

**Fix.** It is only reported, as in `payment`. The guide defines 4 as 0 with a failed write.

**Test.** `testing/system/payments/test_receipt_exit_status.py`, which failed with the programs and the SDK of 04284e4.

**Cost.** None.
