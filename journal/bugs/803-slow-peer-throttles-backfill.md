# Bug 803: One slow peer throttles the whole backfill, and is never named or replaced

A model tester found it on 04284e4.

**How it showed.** At height 700 a node gets an empty disk. One of its three peers has a round trip of 2 s. `missing_blocks` fell by 3 per second, against 690 in under 5 s without the latency (measured, 2 of 2 runs), and a settled transfer read as `history_unavailable`. A day of one-second blocks would take 8 hours (extrapolated).

**Cause.** The rotation ignored reply times, and blocks are stored in order.

**Fix.** A peer whose last reply was much slower than the fastest supplier's is named, and asked last for 10 minutes (Y9).

**Cost.** Nearby peers get more of the requests. Speed was not measured.

**Test.** `test_bug_803_*`. The Rust test failed with the fix removed. The network test passed in one run on 04284e4.
