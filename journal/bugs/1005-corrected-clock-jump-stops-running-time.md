# Bug 1005: after a corrected clock jump, a synced node refuses every payment (open)

A model tester found it. It is a regression of the fix of [bug 912](912-clock-jump-deletes-pruned-payment-ids.md).

**How it showed.** All clocks were 30 days ahead for 5 blocks. Every node retained 26 hours of heights, and there was no archive.
A node with a replaced disk then answered each payment with `history_incomplete`, and still did 26 simulated hours later.

**Cause.** After the correction, block times are 1 ms apart until the clocks catch up, so the chain's running time nearly stops.
By reading, pruning nodes also delete almost no payment ids meanwhile, and can exceed the size in `docs/storage.md`.

**Why it is open.** No fix was implemented. The refusal is safe, and too high a running time pays an order twice.

| Option, compared by reasoning | Result |
|---|---|
| Count an interval of 1 ms as `block_interval_ms` | Full blocks are proposed early (C7), and the interval can have changed. Both shorten the day. The index of pruned blocks records neither |
| Add the node's monotonic uptime | Bounds the refusal by a day without a restart, but counts halts, which bug 912 excludes. A restarted node would wait for the ids that it has deleted, unless the horizon is stored |
| Undo the fix of bug 912 | Restores a second payment |

The second option, with a stored horizon, is the one to try.
It was reviewed again and not built: it adds a stored format and a second clock to the rule that prevents a second payment, and no time was left to test both with restores and halts.

**Test.** `testing/regressions/test_bug_1005_*.py`, marked as expected to fail.
