# The light tests under uneven stalls

Model-written. All counts are measured on 7 cores, from 794929cc. The host itself took between 0 and 40% of the CPU time.

**Problem.** CI failed five times in a row, each time in other tests. Earlier [injected stalls](ci-time.md#injected-stalls) stopped all processes together, so no node ever lagged behind the others.

**Method.** The processes were divided at random among 8 freezer groups. Each group stopped independently for 30% of the time, for up to 0.5 s.

| Run | Tests | Failures |
|---|---|---|
| The whole light group, with some tests twice | 1,504 | 5 |
| The files that mention a swap | 205 | 2 |
| Failover and slow links | 44 | 1, a repetition |
| Consensus, monitoring, observers, governance, executors, light client, audit and payments | 351 | 0 |
| 19 Rust test programs, of the command, node, API, mesh, sync, archive, executors and clients | 556 | 2 |
| No stalls, but node 0's block syncs take 0.6 block intervals: eight directories of `testing/system` | 436 | 1 |

One failure was a product bug: [3430](bugs/3430-swap-during-a-delay-halts-the-chain.md). [The list of changed tests](reviews/changed-tests-uneven-stalls-light.md) has the others.
The repeated runs found new failures at about the rate of the first, so more such tests exist. Reading most of `testing/system` found only one race.

## Failures that the method caused

- `too_many_runnable_threads_are_killed`: a frozen thread is not runnable, unlike one on a stalled virtual CPU. This is by reading, and the test is unchanged.
- A first run delayed node 0's syncs by 250 ms, also at a block interval of 50 ms. That node fell 200 blocks behind, and a cancelled group was correctly unknown.

## Left in the product

- **SW8 treats one failed round as a halt.** A swap at that moment takes effect at once, also to a build that hangs. In one run that stopped a chain that was only slow.
  The specification states this rule. The node could use the condition of bug 3430, which was not built.
- **One failed health probe copies an upload within a limited window (K31).** At 300 kbit/s two copies do not fit the timeout, so the batch is unknown. This is inferred from each connection's byte count and the SDK's code.
