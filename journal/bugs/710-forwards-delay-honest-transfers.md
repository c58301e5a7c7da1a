# Bug 710: One validator's forwards delay every other lane's transfers

A review noted that no flooding validator had run against real nodes. The first such run showed this.

**How it showed.** Four validators, with `window_limit` 2^22 and forwards limited to the lane rate, which are the default's proportions. The 7% validator
sends up to 80,000 transactions a second of an absent account, for 90 s. Single transfers are submitted to each other node in turn (measured).

| The flood goes to | Result |
|---|---|
| Its own lane | 87 transfers settled, each within 2.0 s. At most 298 MiB per node, and a backlog of 487,424 (one run) |
| Its own lane, and as forwards to all others | After about a minute, a transfer stayed `pending` for the test's 30 s (2 of 2 runs) |
| The same, before the fix of bug 421 | At most 5.3 s, because blocks ignored their interval (one run) |

**Cause** (by reading; the first row is its control). A validator may forward the lane rate, which is twice what blocks take once the burst pool is empty (C32).
Each honest owner seals those forwards into its own lane, whose order is fixed. Its own clients' transfers then wait behind them.

A second cause: a cut began with the lane of the oldest batch. With capacity for one full batch, a lane's full batch waited for all older ones of the flooding lane.

**Fix.** While the burst pool cannot settle the backlog, an owner refuses validators' forwards if its lane, with the forward, would hold more than its share of two refills of the pool (`Lanes::is_congested`).
A cut begins with the lane that has waited longest since a block included it.

| Change | Slowest transfer of each run (measured on a loaded machine, not alternately) |
|---|---|
| The refusal alone, above a share of four block limits, without counting the forward | 18 s, 28 s, and over 30 s |
| That refusal and the cut's order | 12 s, 14 s and 14 s |
| The final refusal and the cut's order | 2.0 s, 2.0 s and 2.1 s |

The first refusal let every lane take one more full forward, whatever its share. With 320 lanes and the default window that would have been 40 blocks (calculated).
The test's forwards are full, so all are now refused. Smaller ones can fill the shares, which are two blocks in all (calculated).

**Options.** Comparing the backlog with the block limit alone was dropped by reading: in a long halt it would stop forwards from spreading one node's intake, whose lane quota would then refuse clients.

**Cost.** With an empty pool, a sender seals refused forwards in its own lane. It was not timed. A chain without a burst pool refuses no more forwards than before.

**Test.** `testing/system/consensus/test_lane_flood.py`, extended. With forwards, its limit is 5 s.
`test_bug_710_*` in `crates/protocol/mempool/tests/rate_quota.rs` and `crates/protocol/replica/tests/protocol/forward_limits.rs` cover the rules.

**Refuted: a paced request holds all admission capacity.** `admit_transactions` releases a paced request's reservations before it waits, since 622fb17.
`light_member_overtakes_large_requests_and_their_excess_is_refused` sends paced requests that each equal the whole capacity.
