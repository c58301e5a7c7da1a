# The path of a block at saturation

## Problem

Four validators on 16 cores settled 229,000 to 289,000 transfers/s in an overload, and a height took 700 ms. The guess was that the cores idle, because each block is executed, checked and committed
before the next one is executed. **For singly signed transfers that guess was wrong:** 275,000/s at 13.9 µs on four validators are 15.3 of the 16 cores. It was right for bulks, which used 11.6.

## Where a height's time goes

Measured on an AMD EPYC without AVX-512 IFMA, with 40M accounts: `run_local.py rate,rate=300000,seconds=20 bulks,rate=600000,seconds=10`. Three alternations of e67154ce and of all changes below
(08179747 before its rebase, so with the other work of that hour). These runs are too short for any goal.

**The host was busy in four of the six runs,** and a run's speed follows that more than its commit. The executors' code is the same in both, so their CPU time shows the machine's speed.

| | e67154ce | After |
|---|---|---|
| Seconds for which the virtual CPUs waited for the host | 95, 30, 5 | 41, 66, 0.1 |
| **Singly signed:** settled per second | 197,252; 274,838; 267,708 | 236,282; 231,805; 285,910 |
| p99, s | 15.6, 4.3, 6.2 | 10.9, 12.7, 1.9 |
| CPU per transfer, µs | 17.5, 13.9, 14.4 | 16.2, 16.2, 13.2 |
| Of that, the executors | 3.21, 2.56, 2.57 | 3.05, 3.06, 2.61 |
| **Bulks:** settled per second | 248,175; 258,266; none | 449,928; 369,211; 483,548 |
| CPU per transfer, µs | 11.9, 11.2, none | 7.7, 9.2, 7.3 |
| Of that, the executors | 3.49, 3.42, none | 2.81, 3.21, 2.70 |
| Cores in use, of 16 | 11.8, 11.6, none | 13.9, 13.6, 14.2 |
| A node's peak anonymous memory in both cases, MiB | 1,285 to 1,413 | **1,665 to 1,899** |

The third bulk run of e67154ce, which had the quietest host, was lost to a race in the script. So the bulks' ratio overstates the gain: at equal executor time it is 1.35 to 1.5, not 1.8.
The singly signed rates do not differ beyond their ranges. At equal executor time, the CPU per transfer fell by 2 to 10%.

The mean height in bulks, in ms, of about 200,000 transfers. Each column is that commit's best run, and the host was busy in the first, so the rows in which nothing changed differ too.

| | e67154ce | After |
|---|--:|--:|
| The witness | 60 | 57 |
| The pipes, the executors and the receipts' root, until the prevote | 311 | 208 |
| The node's check, until the precommit | 107 | 50 |
| Until finality | 17 | 23 |
| **From finality to the next proposal** | **164** | **50** |
| The height | 659 | 388 |

The last part includes the idle intervals before and after the load. In e67154ce the rest of it was the commit: a backlog disabled early proposals (C7), and a regular one waits until its parent is durable.

## Changes

The single changes were measured on an Intel machine with IFMA and a load average of 20 to 80, which gives CPU times and no rates. "The pair" is one simultaneous run of 2d3d53d8 and 2605c33c
with bulks at 100,000/s, 6M accounts and blocks of 35,000. Its total fell from 14.3 to 13.4 µs, with the executors within 2%.

| Commit | Change | Its own gain |
|---|---|---|
| ceb01f25 | An early proposal's cut continues from its parent's, so full blocks are proposed early too | The 164 to 50 ms above, together with the next row |
| 2d3d53d8 | The state takes a final block without waiting for the encoding of its outputs, which takes longer than the check | Not timed apart |
| 00ae35ae | The window's keys are hashed once, not twice | About 0.1 µs, estimated from the earlier profile. It is part of the next row's figure |
| e4114c04 | The log's predictor sorts instead of probing a hash table, and a skipped transaction no longer sorts all ids. The bytes are the same | `ledger-apply` in the pair: 1.03 to 0.74 µs |
| The same | A batch's encoder finds a sender's earlier row by its residue | The replica thread in the pair: 0.56 to 0.53 µs, within the noise |
| 2605c33c | The check takes its leaves from the witness, and passes over the bodies once. The merge has no iterator per level. The witness waits for the merge instead of searching its deltas | The state's threads in the pair: 2.52 to 2.19 µs |
| 08179747 | Above 50,000 receipts/s, glibc keeps freed memory | System time of the node's seven busiest thread groups: 0.96 to 0.44 µs in the best singly signed runs above. It costs 300 to 500 MiB in an overload |

Page faults were the node's largest single cost, and no profile by symbol shows them: with call stacks, they were 10% of all samples in an overload. Every block's buffers exceeded the fixed thresholds
of [bug 701](bugs/701-memory-grows.md). The thresholds now return to those values five seconds after the rate has fallen. That bug's test of a halt then gave 67 MiB before it, and 89 and 94 after it (measured once).

## Not built, or without a gain

| Option | Result |
|---|---|
| Executing a proposal on its unfinalized parent, with stacked updates | Not built. The proposal needs its proposer's lock (G7), which needs the check, and its witness needs the digests that this check computes. So only the time from the proposal's arrival to the parent's finality could overlap. That is about 23 of 388 ms above, and 14 of 347 ms in the median on [320 machines](time-budget.md) |
| The node's check beside the executors | Its input is their output |
| Streaming the witness while it is built | Not built. It hides at most the witness's 57 of 388 ms, and saves no CPU, while only 6 to 11% of the cores idle. It is the next step for validators with eight cores |
| Reading leaves when their batches arrive | Not built. They would have to be read again after the parent's changes |
| A radix sort of the index's postings | 84 against 122 ns per transfer in a block of 38,000, but **230 against 163** in one of 245,000. One counting pass with small sorts took 119 and 156 |
| LEB128 without branches | 6 against 14 ns per value of random length, but **5.4 against 3.5** for regular lengths |
| Huge pages for the account tree | 6 and 11% of an update in two pairs of `measure_state` with 30M accounts, so about 1% of a validator |
| A cache of large buffers in a global allocator | Not built. Long-lived tables would get buffers that are up to a quarter too large, and all executors would share the code |

## What remains

µs per transfer and validator in the quietest runs above, without IFMA:

| | Singly signed | Bulks | Roofline |
|---|--:|--:|---|
| Signatures | 5.7 | 0.2 | 7 to 9 was the estimate for AVX2 |
| Executors, 1.5 for each validator | 2.6 | 2.7 | |
| The state's threads and the receipts' root | 1.6 | 1.5 | |
| API | 0.8 | 0.8 | |
| Logs, index, scrub and checkpoints, with the API's blocking threads | 1.4 | 1.2 | |
| The mesh, the replica, the pipes and the rest | 1.1 | 0.9 | |
| **All but signatures** | **7.5** | **7.1** | **2 to 4** |

**CPU time stands in the way, not the order of the steps:** 94% and 89% of the cores are busy. 1,200,000/s allows 3.3 µs, of which the executors alone take 2.7. 450,000/s with IFMA allows 8.9 µs,
and its signatures leave 5.8 of those. Outside signatures and SHA-256, no function of the node takes over 0.2 µs.

- **Small blocks cost more.** On the Intel machine, the executors and the state took 7.4 µs before these changes in blocks of 35,000, and 4.6 in another run with blocks of 245,000, which share more leaves and paths. A block is due at 32,768 transactions, which buys latency with that time.
- **In the executors,** page faults were 3% of all samples in an overload, and the copy out of the pipe 1%. Buffers that outlive a request would save the first.
  An executor that hashed the bodies while the witness arrives would shorten the height once the node streams it. Neither needs a change of the protocol.
- **A lagging validator** fetches outputs instead of executing. [Its own file](catch-up.md) has its costs.
