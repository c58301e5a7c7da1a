# Bug 1067: on a chain without a burst pool, one validator's forwards delay every lane

**Gone in version 4,** with [bug 1113](1113-forward-flood-during-halt-without-pool.md): the rule below was deleted. A model tester found it on 913b5352.

**How it showed** (measured, 2 of 2 runs). With a genesis of d329190 and no `upgrade --consensus`, the flood of bug 710 left transfers without a result for 40 s.
Without the forwards, the slowest took 2.6 s.

**Cause.** `Lanes::is_congested` used the pool's credit to tell an overload from a halt, and was always false without a pool.

**Fix.** Without a pool, the lanes are overloaded while the backlog, with the forward, exceeds two block limits. After two block intervals and 5 s without a block,
only the backlog that the latest block left counts, so forwards still spread a halt's intake. Rule version 1 has no `window_limit`; it is unchanged, and was not tested under this flood.

| Option: what must exceed two block limits | Slowest transfer of each run of the tester's script (measured on a loaded machine, not alternately) |
|---|---|
| The backlog that the latest block left | 40.2 s. The lanes accept the flood until the next block |
| The current backlog | 4.9 s and 6.9 s |
| The current backlog with the forward (chosen) | 3.3 s, 4.3 s and 5.6 s |

The script's limit is 5 s, so one of the last three runs failed it. Each run's slowest transfer was at the start of the flood, and the other 200 took at most 3.2 s.
Every idle lane can accept one full forward before it sees the others', and in that layout each fills a block (by reading).

**Cost** (not measured). While such a chain has that backlog, and in the first seconds of a halt, senders seal refused forwards in their own lanes, as with an empty pool.

## Replaced by rule version 4

That fix left one case: forwards that reached all idle lanes at once were all accepted, and the transfers behind them needed 5 blocks instead of 3 (simulated).
Rule version 4 implies the burst pool, and a node admits nothing under an earlier version. So the rule above was deleted, with both of its tests.

**Test.** `test_bug_1067_*` in `crates/safety/registry/tests/rules.rs`. `test_bug_710_*` covers the flood with a pool.
