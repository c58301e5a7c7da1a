# Bug 1451: a validator whose clock is far behind dropped unexpired batches

The simulator found it, with a clock that was an hour behind. It was in no release.

**How it showed.** "P2: node 2 dropped finalized batch". The node replayed blocks after a restore, and dropped a batch that the next block included. It would have had to fetch that batch again.

**Cause.** A node marks its held batches with its clock, and drops them once the floor has passed that time (C31). If the clock is more than an order's lifetime behind, the floor has passed it already.
So every block dropped the batches that the previous one had left.

**Fix.** The mark is the later of the clock and the block's time. A node with such a clock can still drop a batch early if it replays more than a lifetime of blocks while it holds it.

**Test.** `test_bug_1451_*` in `testing/simulator/tests/regressions.rs`.
