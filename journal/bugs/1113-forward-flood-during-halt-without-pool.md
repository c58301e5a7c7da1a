# Bug 1113: without a burst pool, a forward flood during a halt delays later transfers

A model tester found it as a remaining case of [bug 1067](1067-forward-flood-without-burst-pool.md).

**How it shows** (measured by the tester). On a genesis of d329190 without `upgrade --consensus`, a Byzantine validator floods forwards from the start of a 15 s halt.
After finality resumed, a transfer had no result in 40 s (2 of 2 runs). The slowest took 4.0 s without the halt, and 1.1 s with a pool (1 run each).

**Cause** (by reading). In a halt, `Lanes::is_congested` counts only the backlog that the latest block left. Each correct owner then seals the sender's saved quota ahead of its own clients, and no pool settles it.

**Fix.** [Rule version 4](../rule-version-4.md) implies the burst pool, and a node admits nothing under an earlier version. The congestion rule for chains without a pool was deleted.

**Test.** `testing/system/consensus/test_lane_flood.py` upgrades such a chain, and then floods it with and without a halt.
