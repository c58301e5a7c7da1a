# Bug 3456: a ready node answers 503 to payments with the caller's own reference

A model tester found it. The fix of [bug 3330](3330-retry-with-another-creation-time-pays-again.md) caused it.

**How it showed** (measured). While a node rebuilt its index, `/health/ready` passed and such a payment got 503, for 1.0 to 1.8 s with 1.5 million receipts.

**Cause.** O17 needs a complete search of the last day, and readiness did not depend on the index. Admitting without the search would pay a retry again.

**Fix.** Readiness fails under the search's own condition: over 32 unindexed heights that it may not skip.
An unreadable block can still fail the search at a ready node, which is [bug 3370](3370-unindexed-unreadable-block-stops-lookups.md).

**Test.** `test_bug_3456_*` in `crates/node/api/tests/api/orders.rs`. It stops the indexer, so it has no race with the rebuild.

**Cost.** During that rebuild, a load balancer also withholds the requests that the node could serve.
