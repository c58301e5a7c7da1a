# Bug 924: a validator that missed a shorter window admits a settled order

A model tester found it on 1853e05. An isolated validator admitted a retry whose `unused_through` was above its height, and the order was paid twice.

**Cause.** The wait of bug 103 applied only under rule version 2. Under version 3 the node relied on its own `max_lifetime`, which was stale, to keep the first result in the window.

**Fix.** Under every rule version, a node admits a unique body only once it has reached its `unused_through`.

**Test.** `test_bug_924_*` in `crates/node/api/tests/api/units.rs`.

**Cost.** A lagging node waits, and then answers `height_not_reached` (not measured).
