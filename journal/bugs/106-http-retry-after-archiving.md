# Bug 106: A node admits an order whose result it has pruned

A model tester found it on 04284e4. With `local_seconds = 1`, a node served an order's receipt from its archive and admitted the order again.

**Cause.** Admission searched only stored blocks, and counted everything below retention as searched.

**Fix.** The node keeps the payment ids of the last day's pruned blocks in a second index, and fetches missing ones from peers. It refuses a match,
and every new payment until the index covers the day. `allow_incomplete_history` waives only the blocks up to a body's `unused_through`, which is the
node's part of [bug 102](102-client-retry-after-version-1.md).

| Option, compared by reasoning | Result |
|---|---|
| Search the archive at admission | An outage of the store would stop admission, and `retain_heights` has no archive |
| Keep the existing index runs for a day | Their keys have 44 bits, so one new payment in 7,000 would be refused at 15,000/s (computed) |
| **A second index with 63 bits** | Chosen. About one in 3.5 billion (computed) |

**Test.** `testing/system/payments/test_retry_after_pruning.py`. With the programs of 04284e4 the retry settled. The storage tests cover restarts, damage and deletion.
`test_bug_102_*` in `crates/node/api/tests/api/units.rs` failed with the fix reverted.

**Cost.** Up to 14 bytes for each payment of the day, or 18 GB at 15,000/s (computed). Pruning reads each block once more (not timed). If no peer has the day's
blocks, a node that lacks their ids refuses new payments for up to a day.
