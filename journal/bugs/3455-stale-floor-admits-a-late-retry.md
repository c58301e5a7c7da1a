# Bug 3455: a cut-off node admits a late retry, which pays again

A model tester found it in the fix of [bug 3330](3330-retry-with-another-creation-time-pays-again.md).

**How it showed** (measured). The only listed node was cut off after the first order. It admitted a retry with a new `--created-at` at 85% of the lifetime, which settled when the node returned, in 4 of 6 runs.

**Cause.** O17 leaves a repeat to consensus if the settlement is later than the midpoint of the floor and the clock. A cut-off node's floor is stale, so that interval grew to a whole lifetime.

**Fix.** The floor counts as at most one lifetime behind the node's clock.

**Test.** `test_bug_3455_*` in `crates/node/api/tests/api/orders.rs`.

**Cost.** After a halt, such a retry is refused and cancelled, where a block would have rejected it. A retry in the first half of the lifetime can still wait at a cut-off node, as the fault model says.
