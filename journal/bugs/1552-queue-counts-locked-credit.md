# Bug 1552: the gateway's queue counts locked credit as funds

A model tester found it on 61fe9b97.

**How it showed** (measured). An account has 1,000.00 and an expired credit of 5,000.00. A payment of 1,500.00 with a deadline in one hour is released at once, and rejected with AM04. Without the credit it waits, and settles when funds arrive.

**Cause.** `release_funded` uses the balance, which includes the locked amount (V55). By the code, `low_balance` does too.

**Fix.** `release_funded` uses `AccountView::compute_spendable_amount`. `low_balance` still compares the balance, as the manual says.

**Test.** `test_bug_1552_*` in `testing/system/gateway/test_gateway_journal_restore.py`.
