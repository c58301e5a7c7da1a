# Failures at peak

The goals, on 4-core machines with 40M accounts:

| Case | Limit (estimated) | Goal |
|---|---|---|
| At 60,000/s a region is cut off for 20 s: the other regions' worst window | 1.2 s: a block interval and four flights | 2.4 s |
| That region's own transfers, after its return | | Normal within 10 s |
| Every node is killed and restarted: the time without a block; the last first vote | 4 s: twice the check of a checkpoint | 8; 15 s |
| One disk is emptied: the others' worst window; its first vote | 1.2 s | 2.4; 30 s |
| The rate with a p99 under 2 s, without AVX-512 IFMA | 200,000/s | 140,000/s |

## Questions for separate machines

1. What do these faults cost in this version, and which step takes the time? One machine cannot answer it: 16 validators at that rate need about 40 cores, and four idle validators restarted five times faster than 16 loaded machines did.
2. Sixteen machines did not show the slow return of a region, even with release c2c08686, whose worst case was on 320. What do the same faults cost on 320?
3. The simulator does not reproduce what they showed. Does a smaller share for the returning lanes end it, on one set of 320 machines with and without that change?

## Method

Each validator had a virtual machine with 4 cores of an AMD EPYC with IFMA, in four regions with round trips of 20 to 80 ms. The settings were the defaults, except `retain_heights` 512 and the log of each block's stages.
One `qledger bench` per region sent Zipf load with a signature for each transfer, and every run passed its checks. A **window** is the p99 of 5 s. Everything is **measured** unless it says otherwise.

There were two sets of 16 machines and two of 320. They share their hosts, and the sets differ more than the builds do, so **compare only within a set.** The runs took 611 core-hours.

| Build | Content |
|---|---|
| Before | 794929cc |
| Interim | It adds the [draining lanes](#the-return-of-a-region), the [verifiers' changes](signatures.md), and the first changes to the [restart](restart-time.md) and to state sync (d8898fd4, db45dd2a, 45afecc8). It read the draining share from the environment |
| After | cacbdb90, which has all of them. It ran only on 16 machines |

## Where the time goes, on 320 machines at 60,000/s

| | First set, before: no fault | The return | Second set, interim: no fault | The return |
|---|---|---|---|---|
| **A transfer:** the worst window outside the cut-off region | 2.2 s | 23 s | 1.1 s | 2.1 s |
| The limit is missed by a factor of | 1.9 | 19 | 1.0 | 1.8 |
| Time between blocks; transfers in the median block | 0.59 s; 34,000 | 0.89 s; 53,000 | 0.56 s; 33,000 | 0.67 s; 55,000 |
| Heights with a failed round | 5 of 44 | 6 of 27 | 1 of 25 | 5 of 21 |
| **The median block,** in ms: when 50%; 90%; all of the machines have | | | | |
| the proposal | 27; 413; 53,443 | 30; 1,599; 74,844 | 22; 40; 3,102 | 27; 686; 12,773 |
| its parent and its batches | 132; 598; 53,443 | 115; 2,024; 74,844 | 41; 91; 3,390 | 98; 997; 13,390 |
| executed it | 313; 986; 53,443 | 410; 2,404; 74,844 | 162; 274; 3,559 | 365; 1,514; 13,390 |
| precommitted | 462; 986; 53,443 | 629; 2,404; 74,844 | 232; 298; 3,705 | 522; 1,514; 13,390 |
| finalized it | 537; 986; 53,443 | 722; 2,404; 74,844 | 280; 298; 3,705 | 603; 1,514; 13,390 |
| written it | 561; 1,095; 53,958 | 756; 2,683; 75,822 | 292; 357; 4,016 | 631; 1,873; 14,102 |
| **The median machine:** computing | 34% | 39% | 32% | 42% |
| In the kernel, mostly sending (estimated) | 25% | 26% | 24% | 28% |
| Waiting for the disk | 0.1% | 0.1% | 0.1% | 0.1% |
| Taken by its host | 13% | 9% | 3% | 4% |
| Idle, until batches, votes or the next block | 24% | 22% | 39% | 24% |
| **The last tenth:** taken by their hosts | 36% | 34% | 27% | 10% |
| Of those 32, in the cut-off region | 13 | 23 | 9 | 26 |

A block's times count from the moment at which 5% of the machines had its proposal, by their own clocks. Without a fault the last were last because their hosts were busy. At the return they were mostly the returning ones.
The median transfer took 0.75 to 0.85 s outside the cut-off region in the second set's whole runs.

## The return of a region

In the first set a transfer waited 4 to 12 s for a proposal, while blocks were only a third slower. So the fault was in who got the block: [bug 3402](bugs/3402-returning-lanes-crowd-out-the-others.md).
Returning lanes now get a quarter of a full block, and what the others leave.

The second set ran the interim build with that quarter and with the whole block, which is the old rule, in this order:

| Share | The others' worst window at the cut; at the return | Their transfers that were sent twice |
|---|---|---|
| A quarter | 1.3; **2.1 s** | 3.9% |
| Whole | 1.7; 5.6 s | 6.1% |
| A quarter | 1.4; **3.3 s** | Not separated from a later restart |
| Whole | 2.3; 5.2 s | 9.2% |
| A quarter | 1.6; **2.5 s** | 3.3% |

The change halves the window, and **the goal holds in one run of three.** The returning region was normal after 10 to 15 s with either rule, so the windows are too coarse to show its cost.
The first set's 23 s were not repeated with the change, and its cut cost 4.1 s.

**The simulator did not show the bug** (simulated, worst window in s, old and new rule). It has even entry nodes, no resends and free reconnections.

| Validators; execution time per transfer | Old | New |
|---|---|---|
| 64; 6 µs, two seeds | 2.3, 2.4 | 2.3, 2.4 |
| 64; 8.5 µs | 2.4 | 2.2 |
| 128; 8 µs | 1.9 | Did not finish |

Not tried: an eighth instead of a quarter, a slower release, and smaller blocks during a return.

## Restarts and an emptied disk, at 60,000/s

One run each, in seconds.

| Set | Build | A region: others' window | No block | First votes: 50%; 90%; last | Emptied disk: first vote; others' window |
|---|---|---|---|---|---|
| First 16 | c2c08686 | 3.0 | 9.2 | 8.7; 11.4; 13.4 | Over 50; 1.4 |
| | Before | 1.9 | 5.8 | 5.4; 14.2; 25.9 | 44.5; 2.0 |
| | Before, at 100,000/s | 1.7 | 9.3 | 8.8; 20.2; 22.1 | 44.3; 2.1 |
| Second 16 | Interim | 1.6 | 5.5 | 4.2; 5.1; 8.6 | Over 45; 1.2 |
| | Before | 1.7 | 6.4 | 5.0; 6.3; 8.9 | Over 45; 1.0 |
| | After | 1.6 | 7.2 | 4.9; 6.4; 6.6 | 31.3; 1.2 |
| First 320 | Before | 23 | 10.9 | 7.9; 19.2; four took over 65 | Not run |
| Second 320 | Interim | 3.3 | 8.4 | 6.5; 10.5; 13 took over 15, and one over 45 | Not run |

**These runs do not establish a gain for the restart,** although one node's start is [30% shorter](restart-time.md). The kills were spread over 0.4 to 3.1 s.
The last run emptied the disk 23 s later than the others, so that the chain was over 256 blocks long. In the two before it the node fetched every block instead of the state. So the emptied disk has no pair of runs on one set either.

## Without IFMA

The second set of 16, with AVX-512 hidden from the nodes by a library that intercepts `cpuid`. One run of 40 s each, which the burst pool covers. These processors are newer than most that lack IFMA.

| Build | Rate | p99 in the worst region |
|---|---|---|
| c2c08686 | 140,000/s | Over 50 s, and 0.6% did not settle |
| Before | 140,000/s | 23 s |
| Interim | 140,000/s | **3.9 s,** and the median 1.6 s |
| Interim | 105,000/s | 1.5 s |

The last row was meant to be 140,000/s: one load generator had seen the previous chain, which had the same id, and correctly refused the new one.
On one of these machines, groups of 4,200 signatures took 5.0 and 5.6 µs each in the two verifiers, and now take 3.9 and 4.1 (medians of five).

## What stands in the way

| Goal | Obstacle | Measurement |
|---|---|---|
| 2.4 s at a return | Failed rounds while the region catches up. A proposer that lags costs 0.3 to 0.7 s, and the next blocks are full | Two such rounds in a row caused the 3.3 s |
| The region is normal within 10 s | Its backlog is 300,000 transfers, and comes first in its lanes. The chain has 25,000 to 50,000/s to spare | It finalized about 85,000/s in the first set, with 15 to 25% copies (estimated from full blocks' receipts) |
| 8 s without a block on 320 | The first block needs the slowest third of the starts. Rounds fail meanwhile, and each lengthens the timeout | A node prevoted 0.7 s after the proposal, and had a quorum after 3.1 s |
| A first vote within 15 s | A machine that lags before the restart lags after it | The first set's four late nodes were 12 to 71 blocks behind at the kill |
| 30 s for an emptied disk | The state is as old as the last checkpoint, and ages during its download | 2.5 s to open the genesis, 11 to download, 3 to verify, 10 for 75 blocks, and 5 to abstain and vote |
| The same within 256 blocks of a checkpoint | That distance selects blocks whatever their size | 8 blocks of 33,000 transfers a second, against 2 new ones |
| 140,000/s under 2 s | The slower machines' verification queue, and resends | The median machine was 23% idle. The queue took 34 ms on it, and 696 ms on the worst. A quarter of the transfers were sent twice |

The brief's divergence was not run again on 320 machines, and c2c08686 was not alternated three times with this version.
