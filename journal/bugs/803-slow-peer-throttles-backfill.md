# Bug 803: One slow peer throttles the whole backfill, and is never named or replaced

**Open.** A model tester found it on 04284e4.

**How it showed.** At height 700 a node gets an empty disk. One of its three peers has a round trip of 2 s. `missing_blocks` fell by 3 per second, against 690 in under 5 s without the latency (measured, 2 of 2 runs), and a settled transfer read as `history_unavailable`. A day of one-second blocks would take 8 hours (extrapolated).

**Cause.** In crates/sync/src/backfill.rs, `select_peers` ignores reply times, `try_peers` does not hedge, and `fill_gap` consumes its window of four requests in order.

**Suggested fix.** Prefer peers by reply time and hedge a late request, as crates/replica/src/block_sync.rs does. Name and suspend a peer that repeatedly loses to the hedge.

**Test.** `testing/regressions/test_bug_803_slow_peer_throttles_backfill.py`, an expected failure.
# Bug 803

Found in 04284e4 by a model tester. One peer with 2 s of latency limited a backfill to 3 blocks/s.

**Cause.** The rotation ignored reply times, and blocks are stored in order.

**Fix.** A peer whose last reply was much slower than the fastest supplier's is named, and asked last for 10 minutes (Y9).

**Cost.** Nearby peers get more of the requests. Speed was not measured.

**Test.** `test_bug_803_*`. The Rust test failed with the fix removed. The network test passed in one run on 04284e4.
