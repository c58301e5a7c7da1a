# A validator that lags

## Problem

On [320 machines](time-budget.md) at 100,000 transfers/s, a tenth of the validators lagged by 0.5 to 40 s. The guess was that catching up costs as much as keeping up,
because such a node verifies new batches and applies each block in each executor. **That guess was mostly wrong,** and the change that followed from it is reverted.

## Where a lagging machine's time goes

Measured in that run, in cores of four, as means over 48 s. The groups are by mean lag behind the median machine.

| | Over 5 s | 0.5 to 5 s | The others |
|---|--:|--:|--:|
| Machines | 8 | 24 | 288 |
| Transfers finalized, millions | 3.7 | 4.8 | 4.8 |
| Blocks that they executed themselves | 5% | 46% | 99% |
| **Taken by other tenants** | **1.83** | **1.06** | **0.30** |
| Idle | 0.25 | 0.47 | 1.18 |
| Signatures | 0.51 | 0.48 | 0.39 |
| The mesh's I/O | 0.34 | 0.31 | 0.29 |
| The state's threads | 0.22 | 0.32 | 0.28 |
| Executors | 0.13 | 0.31 | 0.38 |

- All eight worst machines lost 1.5 to 2.1 cores to other tenants. Seven of them also took 1.4 to 2.9 times the median for a fixed computation.
- Signatures are their largest cost, at about a quarter of what remains.
- Their executors cost little. A worker that is behind already merges all blocks up to the certified state into one `apply`.
- "Backfill replaced a peer that is slow" is a symptom. A fetched block lacks its batches, and a node cancels the batches that become final before it has verified them. So it downloads those again,
  and a saturated node finds every reply slow. Six nodes logged 182 to 424 such lines each, and no other one over 50.

## Dropping new batches in a lag

Commit 203c6d60. A node that was three heights and one second behind still relayed batches, but dropped all that its current block did not wait for.

Measured with `benchmarks/catch_up.py --rate 120000 --seconds 18`: five validators and 4M accounts on an idle 32-core AMD EPYC, in three alternations. One validator is restricted, and
the clients may submit to it. The lag is sampled every 3 s, and the last sample coincides with the end of the load.

| The restricted validator | | Before | After |
|---|---|---|---|
| **Four cores, 17% of the time** | CPU per finalized transfer, µs | 8.3, 8.2, 8.7 | 7.5, 7.5, 7.3 |
| | Of that, signatures | 2.1, 2.0, 2.3 | 1.7, 1.3, 1.3 |
| | Largest lag, s | 1.7, 2.0, 2.8 | 0.9, 1.4, 1.4 |
| | Last lag, s | 1.7, 1.3, 2.2 | 0.3, 0.0, 0.0 |
| | The clients' p99, s | 1.30, 1.76, 1.75 | 1.56, 1.13, 1.42 |
| **Four cores, 25% of the time** | CPU per finalized transfer, µs | 10.2, 10.2, 10.4 | 10.0, 10.3, 10.1 |
| | Largest lag, s | 0.6, 0.6, 0.6 | 0.6, 0.6, 0.6 |
| | The clients' p99, s | 0.53, 1.19, 1.04 | **1.17, 1.12, 1.36** |
| **One core** | CPU per finalized transfer, µs | 8.7, 8.8, 8.7 | 8.7, 8.8, 8.8 |
| | Largest lag, s | 0.6, 0.6, 0.3 | 0.3, 0.6, 0.5 |
| | The clients' p99, s | 0.71, 1.00, 0.81 | **1.11, 1.47, 1.47** |

An unrestricted validator took 18.5 to 22.4 µs in these runs.

1. **Catching up already costs about 40% of keeping up.** The verification threads have a low priority, and finality cancels their queue, so the slowest node verified only a fifth of the signatures before the change.
2. **The change saves 12% for such a node,** and bounds its lag. Without any signature it would still take 6 µs, so only a machine with 6 to 8 µs per transfer benefits.
3. **For a mildly slow node, the clients' p99 was higher in five of six pairs,** without any gain. The cause was not found. The node may drop batches during a short lag, and then lack them as a proposer or an entry node.

It is reverted for the third point. Longer lags and separate machines were not measured.

## Not built

| Option | Expected effect |
|---|---|
| Keeping unverified batches in a bounded cache during a lag. The backfill would take the final ones by their certified hashes, and the rest would be verified when the lag ends | The same saving without a second download, and without a gap after a short lag. It is the next thing to try |
| The same rule with a limit of 3 s | It would leave mildly slow nodes unchanged, and keep a slower one 3 s behind |
| Fewer `apply` calls | At most the executors' 0.9 to 1.0 µs of the 8.3 |
| Not relaying in a lag | The relay's whole group would have to fetch the batch. Owners already avoid relays that vote or acknowledge late |
