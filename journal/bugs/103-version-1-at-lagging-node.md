# Bug 103: A lagging node admits the retry of a settled order

A model tester found it on 04284e4. After a pause, a node admitted a retry of which one body had version 1, and the order was paid twice.

**Cause.** Consensus matches no body of version 1 to a payment id, and the node's lookup ended at its own height.

**Fix.** Nodes refuse such bodies ([bug 104](104-version-1-body-during-backfill.md)). For one that has already settled, a node under rule version 2
waits for a unique body's `unused_through` before its lookup.

A read barrier would also cover a settlement above `unused_through` that the node has not seen. It was rejected because it stops admission during
a partition. One barrier after each start was added for bug 856. The remaining case needs a body that is in flight ([bug 105](105-version-1-body-in-backlog.md)).

**Test.** `test_bug_103_*` in `crates/node/api/tests/api/units.rs`. With the fix reverted, the lagging node answered `pending`.

**Cost.** A node below `unused_through` waits up to `min_height_timeout_ms`, and then answers `height_not_reached`. Not timed.
