# Figures of commits before 61662d13

These were in [performance.md](../docs/performance.md), which has the method and the current figures. They show what each design gave, and include cases that were not repeated.
A single figure is one run, a range is three, and a goal that was missed at the time is in bold.

| Set-up | Validators | Hardware | Commit |
|---|---|---|---|
| Full | 320 | One 4-core virtual machine each, in four regions with round trips of 20 to 80 ms. One load generator per region | `4ababb9` |
| Medium, Small | 60, 16 | The same | `4bf4db5` |
| Wide | 50 | One 8-core virtual machine each, in two regions 60 ms apart | `4bf4db5` |
| Local | 4 | 16 cores and one virtual disk of a 32-core AMD EPYC machine with AVX-512 IFMA. The load uses the other cores | `c14eae7` |

A row or section that names another commit is from that one. Full's has the guard and both signature verifiers. The other three precede release 04284e4, and so rule version 4.
`522f1e6`, `609d712` and `15f1f13` were squashed into `e67154c`. The [journal](rate.md#figures-of-earlier-commits) has the costs of earlier releases.

Separate machines share their hosts, differ in speed by up to a factor of two, and spend CPU on network tunnels. Small's p99 varies by about 0.05 s
between sets of machines. Implementations are spread over the regions. If one region holds the two smallest, it is in every quorum, which adds about 30 ms.

## 320 validators

Full, with AVX-512 IFMA. [The journal](time-budget.md) shows where the time goes.

| Load | Goal | p50; p99; the worst window |
|---|---|---|
| 100,000/s, default settings | | 0.65; 1.03; 1.29 s |
| 15,000/s, 50 ms blocks | p99 0.20 s; window 0.30 s | 0.21; **0.34; 0.46 s** |
| The same for 45 s, while a region is cut off for 15 s and returns | Window 0.35 s | The other regions' worst window is **0.85 s** |
| 200,000/s for 45 s, default settings | p99 2 s | **Not sustained:** 154,000/s settled, p99 was 28 s, and 614 of 9M transfers were refused |

## Four validators on one machine

Commit `522f1e6` and release `c2c0868` ran alternately, three times each, in Local's layout on an AMD EPYC (family 25) **without AVX-512 IFMA**. Each cell lists the runs in order.
Only the runs at 100,000/s last the two minutes that a goal needs, and none fills the payment window. CPU is the mean over the validators, with their executors. Memory is the highest peak of one process.

```sh
python3 benchmarks/run_local.py rate=15000,seconds=15,unique=1 rate=100000,seconds=120,unique=1 rate,seconds=20
```

| Load | | `c2c0868` | `522f1e6` |
|---|---|---|---|
| 15,000/s for 15 s, default settings | p50, ms | 589, 600, 579 | 592, 587, 576 |
| | p99, ms | 1,080, 1,089, 1,070 | 1,081, 1,076, 1,066 |
| | CPU per transfer, µs | 64.4, 77.3, 59.2 | 49.2, 47.1, 40.0 |
| | A node's anonymous memory, MiB | 546, 545, 546 | 551, 553, 561 |
| | An executor's resident memory, MiB | 2,208, 2,209, 2,210 | 77, 76, 78 |
| 100,000/s for 2 min, default settings | p50, ms | 441, 482, 418 | 399, 361, 355 |
| | p99, ms | 691, 830, 646 | 599, 551, 539 |
| | CPU per transfer, µs (goal: 13) | 31.7, 33.5, 29.2 | **21.9, 19.1, 18.0** |
| | A node's anonymous memory, MiB | 1,080, 1,054, 1,047 | 930, 918, 921 |
| | The same with mapped files, MiB | 3,746, 3,741, 3,766 | 3,277, 3,281, 3,282 |
| | An executor's resident memory, MiB | 3,059, 3,058, 3,064 | 395, 399, 399 |
| 400,000/s for 20 s, an overload | Settled per second, until the last result | 121,158, none, 161,280 | 228,825, 277,828, 288,708 |
| | p50, s | 13.2, none, 13.6 | 7.3, 4.8, 4.6 |
| | p99, s | Infinite, none, infinite | 24.9, 16.6, 16.2 |
| | CPU per transfer, µs (goal: 13) | 25.9, none, 24.6 | **16.6, 14.0, 13.4** |
| | A node's anonymous memory, MiB | 1,176, none, 1,210 | 1,420, 1,465, 1,489 |
| | An executor's resident memory, MiB | 2,730, none, 2,924 | 466, 465, 465 |

- Latency is lower at 100,000/s than at 15,000/s, because a block is due as soon as it holds over 32,768 transfers.
- The overload has 500 ms blocks, a lifetime of 60 s and a `window_limit` of 2^27. **Neither commit sustains it**, so it does not show the goal of 280,000/s with p99 under 2 s.
  `522f1e6` settled all 8M transfers in each run. With `c2c0868`, 1,875,933 expired in the first run and 616,255 were rejected in the third. A timeout of 72 s ended the second without a report.
- The machine's host was busy during the first run of `522f1e6` and the second of `c2c0868`.

Not measured on this commit: bulks, the highest sustained rate and separate machines.

## Peak rates on one machine

Commit `0817974` and `e67154c` ran alternately in Local's layout, without AVX-512 IFMA. The runs are too short for a goal, and precede the guard and the second verifier. The host was busy in the first two runs of each commit, which changes the rates by up to 30%.

```sh
python3 benchmarks/run_local.py rate,rate=300000,seconds=20 bulks,rate=600000,seconds=10
```

| Offered | | `e67154c` | `0817974` |
|---|---|---|---|
| 300,000/s, singly signed | Settled per second, in thousands | 197, 275, 268 | 236, 232, 286 |
| | p99, s | 15.6, 4.3, 6.2 | 10.9, 12.7, 1.9 |
| | CPU per transfer, µs (goal: 13) | 17.5, 13.9, 14.4 | **16.2, 16.2, 13.2** |
| 600,000/s in bulks of 1,000 | Settled per second, in thousands (goal: 1,200) | 248, 258, none | **450, 369, 484** |
| | CPU per transfer, µs | 11.9, 11.2, none | 7.7, 9.2, 7.3 |
| Both | A node's anonymous memory, MiB | 1,285 to 1,413 | 1,665 to 1,899 |

Above 50,000 transfers/s a node keeps freed memory for reuse, and releases it once the rate has fallen.

## 400 million accounts

One run of commit `609d712` in Local's layout, **with** AVX-512 IFMA and default settings. It lasted 330 s, so the window was full for only 30 s, and not for the 30 minutes of the goal.
The four nodes shared one genesis state on disk and in the page cache, and each counts it in full. A halted network under load ran on the same machine.

```sh
python3 benchmarks/run_local.py accounts=400000000,rate=100000,seconds=330,linked_state=1
```

| At 100,000 transfers/s | Goal | Measured |
|---|---|---|
| p50; p99; maximum | p99 1.3 s | 0.33; 0.51; 1.14 s. All 33M transfers settled, and the p99 of each 30 s was 0.50 to 0.52 s |
| Memory of a validator with two executors | 28 GiB | 26.4 GiB: 5.1 anonymous, 18.9 mapped, and 1.2 in each executor. It still grew by about 0.2 GiB a minute |
| CPU per transfer and validator | 8 µs | **16.5 µs**, of which the state's threads take 3.4, the executors 3.3, signatures 2.3 and the API 2.1 |

Since then a node [stores a large state once](large-state-storage.md). The following figures are single runs at 100,000 transfers/s.

| | Set-up | Goal | Measured |
|---|---|---|---|
| Memory in minute 16, counting two executors | 400M accounts, two validators on a busy machine | 28 GiB, flat | 26.3 GiB. **It still grew by 35 MiB a minute**, towards about 27 GiB (extrapolated) |
| Disk of a pruning node | The same | 32 GiB | 23 GiB |
| Bytes kept; written per transfer | The same | 180; 300 | 175; 222. Without pruning it writes about 288 (extrapolated) |
| Restart to first vote; empty disk to first vote; a 60 s halt's backlog | 100M accounts, four validators on 24 cores without IFMA | 15; 90; 20 s with 400M | 4.9 to 5.8; 10.0; 17.0 s |

On separate machines, commit `ae04259` has the guard but one verifier. Twenty validators with 8 cores, 32 GiB and IFMA ran in four regions, with 50 ms blocks and `retain_heights` 192.

| At 100,000 transfers/s over 400M accounts | Goal | Measured |
|---|---|---|
| p50; p99 over 150 s, after 24M earlier transfers | p99 0.5 s | 0.47; **0.91 s**. A few transfers took up to 132 s, probably through a [bug of the benchmark](bugs/1860-bench-starves-refused-row-behind-large-blocks.md) that is now fixed |
| The other regions' worst window, while a region is cut off for 15 s and returns | 1 s | **2.0 s** |
| Memory of a validator with two executors | 28 GiB | 25.6 to 25.8 GiB |
| Restart to first vote, of all twenty at once and without load | 15 s | 14 to **30 s** |

The operator guide has a [formula for memory](../docs/operating/operator-guide.md#memory).

## Latency

The block interval is 50 ms, at which blocks are 68 ms apart on Small.

| | Set-up | Goal | Measured |
|---|---|---|---|
| p99 over 25 min; the worst window | Small | 0.25; 0.35 s | **0.285; 0.52 s**. In the worst region, 7 of 300 windows exceed 0.35 s |
| p99 with the shapes `zipf`; `few-senders`; `bursts` | Small | 0.25 s | **0.259; 0.311; 0.556 s** |
| p99 with one-second blocks and 45,000 reads/s with `min_height` | Small | 1.18 s | **1.22 s** |
| p99 of 45,000 reads/s with `min_height`; without | Small | 0.05; 0.2 s | 0.027; 0.153 s. The transfers' p99 is 0.29; 0.34 s |
| p99 of one Rust process at 15,000 calls/s, one per payment | Small | `bench` + 0.1 s | 0.252 s |
| The same of one Python process at 3,000 calls/s | Small | `bench` + 0.1 s | **1.7 s**. It fell behind in the last 10 s; earlier windows had 0.27 to 0.44 s |

## Failures

The worst window on Medium. Each fault lasts 10 s, and its end is included. A region's own clients wait while it is cut off.

| Fault | Clients | 50 ms blocks | One-second blocks |
|---|---|---|---|
| Five entry nodes of one region are paused or killed, or have 200 ms more delay, 10 Mbit/s, 30 disk operations/s or a tenth of their CPU time | Of the other regions (goals: 0.5; 1.6 s) | 0.40 s | 1.30 s |
| The same | Of their region (0.8; 2 s) | 0.54 s | 1.97 s |
| A region is cut off for 25 s | Of the other regions | 0.38 s | 1.27 s |
| It returns | Of the other regions | 0.37 s | 1.21 s |

In a halt, the majority's executor has a seeded bug, the load continues, and each validator's operator runs one `qledger swap`.

| Halt on Medium | From the start of the deciding command to finality (goal: 0.3 s) | From then until the backlog has settled |
|---|---|---|
| 65 s, with 50 ms blocks (`d3e18a2`) | 0.13 s | **4.3 s** (goal: 3 s) |
| 10 min, with one-second blocks | **0.70 s** | **30 s** (goal: 25 s) |

Under rule version 4 (`15f1f13`), two of four validators were paused for 30 minutes at 15,000/s over 40M accounts, which is longer than an order's lifetime. All 30,600,000 transfers
got one verified receipt, and none expired. The backlog of 27M settled in 160 s. That was one run, on a 32-core machine with other heavy load and with its data directories in memory.

## Neighbours

Four validators on a machine without AVX-512 IFMA, with 100,000 accounts and 100 ms blocks: one run of `api_fairness.py --seconds 10`. The member's usual p99 is 118 to 120 ms.
Every refusal took at most 7 ms.

| Another member | Its rate | The first member's p99, over its usual one (goal: 1.3) |
|---|---|---|
| Pays a file of 1M rows | 42,000/s | 1.15 |
| Offers 1,200,000/s in bulks | 39,000/s | 1.21 |
| Offers 200,000/s, signed singly, at the same node | 29,000/s | 1.15 |

## Overload

Four validators on 8 cores of that machine, with 1M accounts: one run of `run_overload.py --no-check` each. It offered twice the peak that it had found, for 120 s, and did not check those receipts.

| Blocks | Peak found | Settled in the overload | Slowest refusal | p99 at half the peak: before; 5 to 10 s after |
|---|---|---|---|---|
| 100 ms | 143,000/s | 159,000/s | 25 ms | 0.21; **0.33 s** |
| 1 s | 137,000/s | 159,000/s | 18 ms | 1.10; **1.38 s** |

## Rate

The highest rate tried with p99 near or under 2 s. The lifetime is 60 s, and `window_limit` is 2^27. The best published figure of a comparable ledger,
Commonware's Constantinople, is 225,000/s on Wide's layout with twice the cores.

| | Set-up | Goal | Measured |
|---|---|---|---|
| One signature per transfer, 500 ms blocks | Wide | 450,000/s | **270,000/s** with p99 2.03 s. After the first 5 s, no window exceeds 1.3 s |
| The same, with one-second blocks | Small | 200,000/s on Full | **160,000/s** with p99 0.95 s |
| Bulks of 1,000, 200 ms blocks | Local | 1,000,000/s | **400,000/s** with p99 2.7 s, at 8.6 µs of CPU per transfer and validator |

## Resources and restarts

| | Set-up | Goal | Measured |
|---|---|---|---|
| Bytes written; kept per transfer and node, in minutes 21 to 25 | Small | 400; 200 | 376; **233** |
| A node's anonymous memory after 38 min (`1853e05`, one-second blocks, bulks of 16, `retain_heights` 256, a shared machine) | Local | 1.5 GiB | 0.9 GiB, level from minute 15 |
| The node's peak through a halt of 10 min and its backlog | Medium | 1.5 GiB | **2.2 GiB** |
| Written; kept per day by an idle node of 320 with 50 ms blocks (extrapolated from the bytes of a block) | | 40; 15 GB | **59; 15.2 GB** |
| Restart under load, with full windows: a node; an executor (`92d0f29`) | Local | 4; 1.5 s | 3.2 to 4.0; **1.7 to 2.2 s** |
| The same after 25 min, on two nodes; on four executors | Small | 4; 1.5 s | **9.5 and 13.6; 4.7 to 9.7 s** |
| Empty disk to first vote: a new ledger with lying peers (`4bf4db5`); after 25 min, with honest peers and no link limit | Local; Small | 6; 25 s | 5.0; 23 s |
| Time at 400M accounts over that at 40M: restart; checkpoint; sync; first start (`d3b8b12`, two validators) | Local | 12 | 6.5; 3.9; 11.0; **15.8** |
| An archiving node's peak disk; memory in each 10 min of 30 at 100,000/s (`4dce1e1`, 4M accounts, 12 cores) | Local | Flat | 1,344, 1,362, 1,396; 780, 812, 823 MiB |

In these restarts an executor imported every account, which it [no longer does](partial-executors.md). Not measured on Full: failures of single validators, and halts.

## What limits the misses

- **The cycle.** On Full, a transfer takes 18 ms to enter a batch, 102 to be proposed, 13 to be prevoted, 68 to be final and 4 to be durable (means).
  A block is not executed before its parent is final. [Overlapping heights](overlapping-heights.md) is not in the product.
- **CPU.** Of the 19.1 µs in the median run at 100,000/s, signatures take 6.8, the executors 3.6, the state's threads (witness, check and merge) 2.5, the API 1.6 and the mesh's I/O 0.8.
  The gain over `c2c0868` is in the [signatures](signatures.md), which took 19.8 µs there. The executors and the state's threads take about 1 µs more than they did.
- **The rate** is limited by CPU time: 89 to 94% of the cores are busy in an [overload](#peak-rates-on-one-machine). A height of 200,000 transfers in bulks takes 390 ms, of which the witness takes 57,
  the executors 208 and the node's check 50. The commit runs beside the next block.
- **The default [`window_limit`](../docs/operating/operator-guide.md#rules-members-and-the-issuer)** sustains 111,848 transfers/s, and 33.5M more in a burst. Higher rates need a larger one, or a shorter lifetime.

## The first working version

5617c92 and 61662d13 ran alternately in Local's layout, without IFMA and on a busy host, each with its own defaults. Every run lasted 20 s, and passed its commit's checks.

| Load | | 5617c92 | 61662d13 |
|---|---|---|---|
| 15,000/s | p99, ms | 1,097, 1,084, 1,120 | 1,118, 1,075, 1,201 |
| | CPU per transfer, µs | 80.7, 75.0, 78.3 | 64.0, 55.9, 74.7 |
| 100,000/s | p99, ms | 2,238, 1,401, 1,916 | 733, 938, 697 |
| | CPU per transfer, µs | 38.3, 32.0, 36.5 | 26.1, 21.3, 25.1 |

Two figures of 61662d13 are worse than the earlier ones above, and no alternating run separates the code from the machine. Signatures take 10.0 µs per transfer, against 6.8 before the second verifier.
The peak on 8 cores was 92,000 to 116,000/s, against 143,000/s.
