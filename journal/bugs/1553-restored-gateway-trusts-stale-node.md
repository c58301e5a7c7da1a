# Bug 1553: a restored gateway trusts a stale node, and pays a settled id again

A model tester found it on 61fe9b97.

**How it showed** (measured). A payment with a `deadline` settles. A backup from before it is restored, and the gateway starts while it reaches only a node that is cut off and more than one lifetime behind. `/v1/status` has status 200. The unchanged resend is admitted and released, and settles again once the other nodes answer: the payee gets 25.00 for 12.50. With an up-to-date node the resend gets the first receipt. With an empty data directory the gateway stays `unavailable`.

**Cause.** `index_page` takes the required entry count from the first verified account read. A client that has a stored header accepts any state at or above it (K2), and the backup has an old one. The release then gives the payment a new order time.

**Fix.** The required entry count comes only from a block whose time is not before the process's start. Independently, the fix of bug 1550 gives the held payment its first order again.

**Test.** `test_bug_1553_*` in `testing/system/gateway/test_gateway_journal_restore.py`.
