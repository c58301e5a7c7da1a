# Bug 3456 (open): a ready node answers 503 to payments with the caller's own reference

A model tester found it. The fix of [bug 3330](3330-retry-with-another-creation-time-pays-again.md) caused it, and stays, because the old bug paid twice.

**How it shows** (measured). While a node rebuilds its index, `/health/ready` passes and such a payment gets 503, for 1.0 to 1.8 s with 1.5 million receipts. The client tries another node.
By reading, the unreadable block of bug 3370 has the same effect at that node, for as long as it is unreadable.

**Cause.** O17 needs a complete search of the disk, and readiness does not depend on the index. Admitting without the search would pay a retry again.

**Possible fix,** not tried. Fail readiness until the last day is indexed. That also removes the node from a load balancer for every request that it can serve.

**Test.** None: a system test cannot hold a node in its rebuild without a race.
