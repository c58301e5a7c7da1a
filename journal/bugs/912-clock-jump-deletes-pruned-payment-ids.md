# Bug 912: After the clocks jump a day ahead, a pruning node pays a recent order again

A model tester found it on a615e57. All clocks were two days ahead for 8 s. An order then settled a second time, 38 s after the first.

**Cause.** Block times alone measured the day. The node deleted its payment ids, and took the day for searched.

**First fix.** A deletion also needed a measure without a wall clock: a day's worth of block intervals, or a day on the monotonic clock. Admission and backfill accepted
that or the local clock.

| Option, compared by reasoning | Result |
|---|---|
| The lower of the head's time and the local clock | The node's clock jumped too. A clock far behind would also fetch the whole history |
| Ignore forward steps of the local clock | A node that starts before its clock is set would never delete an id |
| Heights alone | Blocks that are slower than their interval would keep several days |
| Heights or uptime for deletions, and also the clock for admission | The first fix |

A model tester then replaced a node's disk during the jump, after all nodes had pruned the order's block. The node admitted the order with a later `unused_through`, and it settled again.
That node has the same clock, disk and answers from its peers as after a real halt of two days, so it must treat both alike.

**Fix.** Neither counts. The day is measured in the chain's running time, to which the interval between two blocks adds at most 60 s. Deletion, admission and backfill share this rule,
and the node's own clocks are no longer read. Bisection finds the long intervals.

| Option, compared by reasoning | Result |
|---|---|
| Ask the peers that ran through the jump for their monotonic clocks | Needs a new request, and fails once they have restarted |
| Heights alone for admission | With slow blocks, a node would wait for several days |
| Running time for admission, and uptime for deletions | After a halt, a node would delete the ids that it then waits for |
| Running time also for the blocks that a joiner stores | It would store blocks that it needs only for their ids (bugs 321 and 839) |
| **Running time for payment ids, and block time for stored blocks** | Chosen |

**Limits.** Each jump shortens the day by at most 60 s. A quorum's clocks that all run fast shorten it in proportion.

**Test.** `testing/system/payments/test_orders_across_clock_jump.py`, and `test_bug_912_*` in `crates/storage/storage/tests/ledger/pruned_payments.rs`. With only the first fix, both tests of a synced node paid the order again.

**Cost** (by reasoning, not measured). After a halt, a node keeps the ids from before it, and a joiner fetches them: never more than a day's load. A joiner that cannot get them refuses payments until the chain has run for a day,
as it does without a halt. The first evaluation after a start reads about 3,000 block times, and later ones two for each minute.
