# Where the time goes

The question for separate machines: on 320 validators in four regions, which phase and which machines limit p99, and at which rate does the network fall behind?
One machine cannot answer it, because 320 validators saturate it while idle.

[Failures at peak](failures-at-peak.md) has the later tables, at 60,000/s and while a region returns.

## Method

Commit 6e13c9f7 ran on 320 virtual machines with 4 cores and AVX-512 IFMA each, over 40M accounts, with round trips of 20 to 80 ms and one load generator per region.
400M accounts do not fit their 16 GiB. Everything is **measured, in one run**, except the limits. The machines share their hosts: the median one lost 0.3 to 0.5 cores to other tenants, and the worst 2.6.
A fixed computation took 2.6 times as long on the slowest as on the median one. User-space tunnels carry the traffic, on the same cores.

`benchmarks/time_budget.py` records each block's stages and each thread's CPU time on every machine, and corrects the clocks against one of them.
A block's times count from the moment at which its first validator had the proposal.

**The limit** of a transfer is the time between blocks, plus the flight to the farthest proposer (40 ms), plus three flights that reach three of the four regions (30 ms each): the proposal, the prevotes and the precommits.
Execution adds at least 2 µs per transfer, on four cores. The limit of the rate is four cores at 6 µs per transfer: 3 for the signature and 3 for the rest.

## The first table

| | 15,000/s, 50 ms blocks, 120 s | 100,000/s, default blocks, 60 s | 200,000/s, default blocks, 120 s |
|---|---|---|---|
| **A transfer:** p50; p99 in the worst region | 0.27; 0.56 s | 1.02; 3.97 s | The network fell behind |
| p99 in the best region | 0.41 s | 1.55 s | About 100,000/s settled |
| The limit of p99 | 0.18 s | 0.48 s | 670,000/s |
| Time between blocks, p50; p99 | 94; 204 ms | 347; 714 ms | 2.0; 9.3 s |
| Heights with a failed round | 2% | 8% | 32% |
| **The median block,** in ms: when 50%; 90%; all of the machines have | | | |
| the proposal | 13; 23; 1,201 | 26; 388; 32,192 | 40; 3,837; 40,732 |
| its parent and its batches | 13; 26; 1,202 | 40; 414; 32,192 | 100; 4,152; 40,732 |
| executed it | 23; 45; 1,265 | 170; 744; 32,192 | 885; 5,893; 40,732 |
| prevoted | 26; 51; 1,266 | 178; 744; 32,192 | 893; 5,893; 40,732 |
| precommitted | 67; 78; 1,289 | 250; 744; 32,192 | 1,200; 5,893; 40,732 |
| finalized it | 103; 111; 1,289 | 305; 744; 32,192 | 1,463; 5,893; 40,732 |
| written it | 107; 120; 1,502 | 323; 915; 34,063 | 1,659; 7,550; 42,349 |
| The same for the slowest 1% of the blocks | 147; 178; 6,085 | 493; 1,323; 39,701 | 2,027; 8,698; 69,788 |
| **A block on the first 90%,** mean ms | | | |
| Computing: execution | 11 | 138 | 876 |
| On disk: the vote's record with its check, and the block | 7 | 37 | 348 |
| Waiting for the proposal, the parent and the batches | 14 | 61 | 277 |
| Waiting for the others' prevotes; precommits | 41; 36 | 84; 45 | 351; 208 |
| **The median machine,** in cores: idle; taken by other tenants | 2.1; 0.5 | 1.1; 0.3 | 0.6; 0.3 |
| Signatures; executors and state; the mesh's I/O; replica | 0.18; 0.14; 0.23; 0.14 | 0.39; 0.71; 0.29; 0.09 | 0.78; 0.59; 0.35; 0.11 |
| Storage threads; the API | 0.14; 0.02 | 0.24; 0.06 | 0.36; 0.06 |
| Its disk is busy; it sends | 5%; 3 MB/s | 6%; 20 MB/s | 7%; not recorded |
| **The last tenth** lost most in | Waiting for the proposal 39%, executing 20%, writing 19% | Waiting for the proposal 91% | Waiting for the proposal 96% |
| The last machine has one of the slowest tenth of the CPUs | 75% | 100% | 100% |

A machine that is still at an earlier height counts as waiting for the proposal. So the last ones were last because they were slower machines, and lagged; no fault was injected.
Only heights that all machines finished within the recording count: 1,033, 27 and 19.

At 15,000/s a transfer's mean 232 ms at its entry node are 20 until its batch, 114 until the proposal, 14 until the prevote, 78 until finality and 4 until it is durable. At 100,000/s they are 98, 288, 153, 160 and 30.

Two flaws of the runs: in the first column one region's load began 80 s late, so the network carried 11,250/s for most of it. The script waited for every node to be live, and one always lagged.
In the third, the load generators were stopped 40 s after their schedule, without a report, so the rate comes from the nodes' blocks and no receipt was checked.

## What it shows

1. **At 15,000/s the machines wait.** Without load, blocks are still 75 ms apart, which is two phases of votes. A transfer waits for half a cycle, so only [overlapping heights](overlapping-heights.md) shorten the median much.
2. **The p99 is the tail.** It is 0.15 to 0.3 s above the median, where the cycle explains 0.05 s. Slow machines remain proposers and entry nodes.
3. **At 100,000/s execution is serial.** It takes 4.2 µs of wall time per transfer while a core is idle, and the next block starts only afterwards.
4. **A slow machine never catches up.** It [lacks the CPU time](catch-up.md), and lags by up to 40 s. Once a tenth lag, a twelfth of the rounds fail, and the blocks grow, which makes more of them lag.
5. **Checkpoints are written without a pause** under load: each takes 3 to 7 s, and is due earlier.

## Failures and other sizes

The same commit, one run each. A region was cut off for 15 s, and returned.

| Validators; load | Without a fault: p99 | Worst window of the other regions |
|---|---|---|
| 320; 15,000/s, of which two regions' load ran | 0.41 to 0.56 s | 1.7 s when it was cut off, 0.84 s when it returned |
| 28; 15,000/s | 0.42 s | Not run |
| 28; 100,000/s with 50 ms blocks | 0.76 s | 1.1 s during the cut, 1.9 s when it returned |
| 28; 200,000/s with 50 ms blocks, for 35 s | 1.08 s | Not run |

## The second table

Commit 4ababb9f adds the [guard](guard.md), [two verifiers](two-verifiers.md), blinded receipts, a [shorter block path](block-path.md), [admission](overload.md), [fewer checkpoints](large-state-storage.md) and [the tail's fixes](latency-tail.md).
It ran on another 320 machines, by the same method. All four loads started within a second, and every receipt was checked. The limits are the same.

**These machines were faster:** the fixed computation took 0.080 instead of 0.096 s on the median one, which lost 0.1 cores to other tenants. So the two tables do not isolate the code's gain.

| | 15,000/s, 50 ms blocks, 120 s | 100,000/s, default blocks, 120 s | 200,000/s, default blocks, 45 s |
|---|---|---|---|
| **A transfer:** p50; p99 in the worst region | 0.21; 0.34 s | 0.65; 1.03 s | 6.1; 28 s, and 154,000/s settled |
| The limit is missed by a factor of | 1.9 | 2.2 | 4.4, in the rate |
| Time between blocks, p50; p99 | 83; 143 ms | 333; 502 ms | 725; 1,345 ms |
| Heights with a failed round | 0.7% | 1.2% | 12% |
| **The median block,** in ms: when 50%; 90%; all of the machines have | | | |
| the proposal | 13; 21; 128 | 27; 42; 20,734 | 25; 534; 12,189 |
| its parent and its batches | 13; 21; 138 | 34; 111; 21,044 | 44; 579; 12,189 |
| executed it | 22; 33; 191 | 138; 239; 21,044 | 433; 1,310; 13,146 |
| prevoted | 24; 36; 204 | 147; 249; 21,044 | 444; 1,310; 13,439 |
| precommitted | 59; 67; 207 | 208; 267; 21,044 | 576; 1,310; 13,439 |
| finalized it | 92; 97; 207 | 252; 269; 21,044 | 670; 1,310; 13,439 |
| written it | 96; 102; 256 | 265; 304; 21,340 | 716; 1,568; 14,911 |
| The same for the slowest 1% of the blocks | 118; 128; 1,663 | 327; 398; 31,713 | 882; 2,403; 18,062 |
| **A block on the first 90%,** mean ms | | | |
| Computing: execution | 9 | 99 | 374 |
| On disk: the vote's record with its check, and the block | 6 | 22 | 78 |
| Waiting for the proposal, the parent and the batches | 13 | 41 | 70 |
| Waiting for the others' prevotes; precommits | 36; 31 | 67; 40 | 144; 74 |
| **The median machine,** in cores: idle; taken by other tenants | 2.3; 0.1 | 1.4; 0.1 | 0.9; 0.1 |
| Signatures; executors, guards and state; the mesh's I/O; replica | 0.15; 0.28; 0.19; 0.13 | 0.31; 0.67; 0.31; 0.10 | 0.54; 0.85; 0.28; 0.08 |
| Storage threads; the API | 0.12; 0.03 | 0.21; 0.09 | 0.33; 0.09 |
| Its disk is busy; it sends | 7%; 3 MB/s | 6%; 18 MB/s | 6%; 31 MB/s |
| **The last tenth** lost most in | Waiting for the proposal 32%, executing 22%, writing 19% | Waiting for the parent or the batches 37%, executing 34% | Waiting for the proposal 92% |
| The last machine | Varies; five machines in 63% of the heights | Always the same, with one of the slowest CPUs | One of three that lag |

1,250, 295 and 18 heights count. The guard's check of a vote takes 0.3 to 0.6 ms, and its check of a block ends before the execution does. At 15,000/s the child processes take 0.14 cores more than before,
which is presumably the guard's verification of certificates. With a region cut off, the others' worst window was 0.84 s, and 0.85 s at its return.

## 400M accounts

Commit ae042597 ran on 20 machines with 8 cores and 32 GiB, at 100,000/s with 50 ms blocks. The question was whether that state fits such machines, and what it does to the cycle.

- **The first attempt filled every disk after 237 s,** because `retain_heights` was 1,024 and blocks were 220 ms apart, not 70. All nodes stopped with that cause, and restarted with 192. p99 had been 0.5 to 1.8 s in each 5 s.
- Then p99 was 0.91 s over 150 s, and blocks were 181 ms apart. The median block of 18,000 transfers was executed after 83 ms on half of the machines, and after 289 ms on 90%. It was durable after 198 and 354 ms.
- The median machine had 4.1 idle cores, and the worst tenth lost 2.8 to other tenants.

## The last measurements

Questions that one machine cannot answer, for commit 61662d13:

1. Do 8-core machines with 32 GiB hold 100,000/s over 400M accounts for 30 minutes, with flat memory and p99, and then 180,000/s for five?
2. Which rate do 50 validators in the best peer's layout sustain?
3. On 320 validators, how long do a swap and a halt's backlog take, and what do five failed validators cost?

[performance.md](../docs/performance.md) has the answers. Each is one run, and each load passed its checks unless that page says otherwise. The 20 machines of the first question ran at the same time as the others, in their own regions.

| | 320 × 4 cores: 15,000/s, 50 ms blocks | 50 × 8 cores: 240,000/s |
|---|---|---|
| **A transfer:** p50; p99 in the worst region | 0.29; 0.64 s | 0.58; 1.13 s |
| The limit, counted as above | 0.18 s | 1,300,000/s on 8 cores |
| Time between blocks, p50; p99 | 121; 413 ms | 215; 377 ms |
| Heights with a failed round | 7% | 4% |
| **The median block,** in ms: when 50%; 90%; all of the machines have | | |
| the proposal | 16; 36; 7,615 | 8; 276; 1,126 |
| its parent and its batches | 18; 49; 7,615 | 12; 276; 1,126 |
| executed it | 36; 91; 7,684 | 125; 491; 1,294 |
| prevoted | 40; 105; 7,814 | 129; 491; 1,294 |
| precommitted | 89; 125; 7,814 | 186; 491; 1,315 |
| finalized it | 136; 152; 7,814 | 222; 491; 1,315 |
| written it | 142; 172; 8,040 | 234; 588; 1,707 |
| The same for the slowest 1% of the blocks | 268; 308; 11,631 | 345; 1,223; 5,708 |
| **A block on the first 90%,** mean ms | | |
| Computing: execution | 21 | 115 |
| On disk: the vote's record with its check, and the block | 11 | 23 |
| Waiting for the proposal, the parent and the batches | 21 | 26 |
| Waiting for the others' prevotes; precommits | 48; 45 | 57; 31 |
| **The median machine,** in cores: idle; taken by other tenants | 1.7; 0.4 | 3.1; 0.5 |
| The same loss on the worst tenth | 1.5 or more | 1.5 or more |
| Its disk is busy | 6% | 12% |
| **The last tenth** lost most in | Waiting for the proposal 50%, executing 19% | Waiting for the proposal 77%, executing 15% |
| The last machine | The same in 99% of the heights. It lagged | One of four, none with a slow CPU in the fixed computation |

216 and 349 heights count, from recordings of 40 and 80 s.

- **The result on 4 cores depends on the hosts.** These machines were as busy as the first table's, and 100,000/s had a p99 of 19 s, against 1.03 s in the second table. The node's code differs in a few lines, and the benchmark's resends changed (bug 1860); I did not separate the two causes.
  A block of about 71,000 transfers took 356 ms to execute, and a height 745 ms. With 150,000/s offered, the interval was the same and about 110,000/s settled. So 100,000/s was 90% of the capacity, and the clients resent half of their transfers, which adds load.
- **Five failed entry nodes cost nothing measurable** on 320 validators: the windows were 0.38 to 0.62 s, as without a fault.
- **A swap took 0.79 s** from the start of all commands, which themselves took 0.23 to 0.62 s in one region. The backlog then settled in 13 blocks of up to 102,000 transfers.
- **My wrong guess was the disk.** I expected 24 GiB to hold 400M accounts for 30 minutes, with 0.4 GiB to spare. All nodes stopped after 24 minutes, with that cause in their logs. A first run at 180,000/s, after a halt and with `retain_heights` 192, filled the disks within a minute.
  The second had a new state and 64. A pruning node counts heights and not bytes, so large blocks overrun a disk that ordinary ones fit.

## What stands in the way

| Goal | Obstacle | Measurement |
|---|---|---|
| p99 of 0.20 s | Heights are serial | Blocks are 75 ms apart without any load, and a transfer waits 102 ms for its proposal |
| 0.5 s at 100,000/s over 400M; 200,000/s on 320 machines | The witness, the execution and the check of a block follow each other, and a larger block makes the next one larger | 3 to 4 µs of wall time per transfer, while 0.9 to 4.1 cores idle. Streaming the witness is the next step |
| 0.35 s while a region fails | Failed rounds, and the slowest validators that Q2 then needs | [latency-tail.md](latency-tail.md) |
| 100,000/s on 4 cores of busy hosts | The same serial steps, and resends near the capacity | 5 µs of wall time per transfer, and a capacity of about 110,000/s |
| No lagging machine | Its CPU time | [catch-up.md](catch-up.md) |
