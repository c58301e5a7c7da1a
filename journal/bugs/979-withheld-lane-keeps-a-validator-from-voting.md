# Bug 979: a validator from which a lane is withheld never votes

The simulator found it: seed 300,079,074 on 3a291c0. No answer is wrong, and finality continues.

**How it showed.** "Does not vote", 90 s after the heal. A Byzantine validator floods its lane for ever, and withholds it from the node.
In the last 65 s, none of the node's 1,194 header requests was answered, and it fetched all 324 blocks (simulated).

**Cause.** A validator served only unfinalized batches (C30). With 2 ms of latency, the others finalize a block before the first request arrives, which is sent after 10 ms.
The node then fetches the certified outputs (C25), is lagging, and gives up its turns as the proposer (C13). If a quorum needs its vote, the block is not finalized,
and its batches are still served.

**Fix.** Each lane keeps the entries that the two latest blocks finalized, and serves their headers and batches (C30). The ledger already kept the payloads.

An earlier attempt, with one block, was rejected because `returning_region_with_small_windows_does_not_delay_blocks` then showed a batch wait of 185 ms instead of 76 ms (simulated).
That wait existed before, and the metric had omitted it. Its cause is [bug 1387](1387-returning-region-delays-a-block.md).

**Test.** `test_bug_979_*` in `testing/simulator/tests/regressions.rs` failed in 9 of 32 schedules, and passes in all.
