# Bug 912: After the clocks jump a day ahead, a pruning node pays a recent order again

A model tester found it on a615e57. All clocks were two days ahead for 8 s. An order then settled a second time, 38 s after the first.

**Cause.** Block times alone measured the day. The node deleted its payment ids, and took the day for searched.

**Fix.** A deletion also needs a measure without a wall clock: a day's worth of block intervals, or a day on the monotonic clock. Admission and backfill accept
that or the local clock, and evaluate it again each time, so a corrected clock reopens the gap.

| Option, compared by reasoning | Result |
|---|---|
| The lower of the head's time and the local clock | The node's clock jumped too. A clock far behind would also fetch the whole history |
| Ignore forward steps of the local clock | A node that starts before its clock is set would never delete an id |
| Heights alone | Blocks that are slower than their interval would keep several days |
| **Heights or uptime for deletions, and also the clock for admission** | Chosen |

**Limits.** While its own clock is a day ahead too, a node that lacks the ids from before the jump does not wait for them. If blocks are faster than the current interval
during such a jump, a day's worth of heights is less than a day.

**Open.** The first limit is a second payment. A model tester replaced a node's disk during the jump, after all nodes had pruned the order's block. The node admitted the order
with a later `unused_through`, and it settled again. Without the jump it did not. That case is an expected failure.
That node has the same clock, disk and answers from its peers as after a real halt of two days, so it must treat both alike. Counting only heights would refuse every payment for a day after each such halt or on a chain with slow blocks,
and would fetch more than the last day (bugs 321 and 839). Only peers that ran through the jump can tell the cases apart, by their monotonic clocks. Asking them needs a new request and a rule for restarted and faulty peers, which was not attempted.

**Test.** `testing/regressions/test_bug_912_*.py`, and `test_bug_912_*` in `crates/storage/tests/ledger/pruned_payments.rs`.

**Cost.** After a long halt, or in the first day after a restart on a chain with slow blocks, a node keeps ids for up to a day longer (by reasoning).
