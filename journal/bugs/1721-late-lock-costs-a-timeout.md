# Bug 1721: a late lock costs a whole timeout while a region is down

**Open.** It costs time, and no promise is broken. It has no regression test.

**How it shows** (simulated). `Scenario::build_loaded(0, 40, 1000, 2200)` with 70 ms blocks. Region 1's messages stop reaching region 2 at 0.6 s of the load and region 0 at 0.9 s, and it is isolated at 1.2 s.
The slowest transfer takes 1,291 ms. With the cut at 1.0, 1.1 and 1.3 s it takes 613, 599 and 498 ms.

**Cause.** Region 0 gets a block's batches late, and locks its value while the timeouts that end round 0 are in flight. The next proposer has not heard of that prevote quorum, and proposes a fresh block.
Region 0 prevotes `nil`, which is under a third of the stake. The isolated region is still connected and could complete a quorum, so everyone waits one timeout (C10). Round 2 proposes the locked block.

**Options** (by reasoning, not built). The proposer of round 1 could repeat a block that half of the stake has prevoted. That delays newer transfers by a height whenever nobody has locked it.
Or the wait could ignore validators that sent nothing in the previous round. A slow executor looks the same, and its rounds would then fail.
