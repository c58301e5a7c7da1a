# Bug 932: `node check` passes a store that denies its listing

A model tester found it in the fix of bug 917.

**How it showed.** A key without the permission to list, and an absent bucket, passed with the warning of an outage.

**Cause.** The failed listing was classified by a HEAD request, which needs another permission.

**Fix.** The listing's own error decides. A denial and an absent bucket fail the check. No other option was tried.

**Cost.** One request fewer (counted).

**Test.** `testing/system/archive/test_store_access.py`.
