# Bug 2060: the payee's gateway reports a settled payment as rejected

A model reviewer found it by reading the fix of [bug 1601](1601-open-order-of-a-lost-journal.md), which introduced it.

**How it showed** (measured). A payment without fences settled. The payee's node withheld the statement and repeated a stale answer to the order's lookup. After one lifetime,
`/v1/incoming-payments` gave a final AB03, although the money had arrived.

**Cause.** The payee looks up the order, and then its claimed order. If the first lookup proved nothing, it took the second one's outcome. But a claimed order that was never sent expires.
No faulty node is needed if the order settles and its time expires between the two lookups.

**Fix.** The claimed order's expiry counts only if the first order has a proved outcome too. Otherwise the payment stays pending.

**Test.** `test_bug_2060_*` in `testing/system/gateway/test_gateway_open_orders.py`, which fails before the fix.
