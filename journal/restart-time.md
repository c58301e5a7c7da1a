# Restart time, and what grows on an aged node

## The problem

On 16 machines with 40M accounts, a node voted 6.7 s after its restart, against a goal of 4 s. An executor was back after 6.5 s, against 1.5 s.
A node with an empty disk took 11 s, against 6 s.

## Results

`benchmarks/restart.py 40000000 --pause-seconds 5`: four validators on 16 cores of an otherwise idle machine, with one-second blocks and 15,000/s.
12M bulk transfers fill the windows first, which gives fewer buckets than real aging. The peers are honest. Three alternating runs each (measured).
The executors were tuned between the two commits too, so the next section isolates the node's share.

| Seconds | `604e341` | `92d0f29` |
|---|--:|--:|
| Restart to first vote: `tree`; `flat` with a cross-check | 5.5-7.3; 5.0-5.4 | 3.3-3.5; 3.2-4.0 |
| A killed executor has the certified root again: `tree`; `flat` | 3.6-4.9; 3.2-5.8 | 1.7-2.1; 1.9-2.2 |
| Empty disk to first vote | 5.9-6.6 | 4.0-5.1 |

An executor's 2.0 s are 0.3 s until it starts, 0.4 s more for its file, 1.2 s of import and 0.1 s for the write set. A joiner has its state after 1.6 s, and
then abstains for two to three blocks (C19), which hides its import.

## Each change

| Change | Its phase, before and after |
|---|---|
| An idle worker polls its process. Before, only the next request noticed an exit | Kill to restart: 0.3-1.2 s, then 0.3 s |
| The import file is written during the restart delay, preallocated, and in spans of at least 1 MiB | The wait for it: 0.9-1.0 s, then 0.4-0.6 s |
| A large state opens on every core | Start to verified: 0.7-0.8 s, then 0.3-0.4 s. A restart's replica starts no earlier (1.2-1.7 s, then 1.5-2.0 s), because loading the ids and the replay end later. A joiner's starts after 1.5-1.7 s instead of 2.2-2.5 s, also because it sorts the window's buckets in parallel |
| A start no longer deletes the import file that it prepares ([parity](checkpoint-parity.md#found-on-the-way)) | Not isolated |
| With fewer cores than two executors' threads, the primary imports first | Not isolated, and inactive in the table above. One run on 4 cores voted after 4.5 s, before the cross-check had imported |
| The genesis copy starts its writeback at once | Inside the spread of the runs |

| Writing 1.26 GB to ext4 from four threads, three runs on a busy machine | Seconds | CPU seconds |
|---|--:|--:|
| `pwrite` | 0.35-0.37 | 0.33-0.34 |
| **`fallocate`, then `pwrite`** | 0.25-0.29 | 0.24-0.27 |
| `fallocate`, then a shared mapping | 0.19-0.25 | 0.39-0.45 |
| A shared mapping of a hole | 0.45-0.50 | 0.60-1.19 |

The mapping gains too little for its `SIGBUS` on a full copy-on-write file system. An import request that takes pieces would remove the remaining
0.4 s. It was not built: four executors would each have to assemble chunks, and the result would still be near 1.6 s.

## 400M accounts

`benchmarks/restart.py 40000000 400000000 --validators 2 --transfers 4000000 --pause-seconds 2` at `d3b8b12`, with 128 GiB of memory. It needs about 60 GB of disk.
Three runs each (measured). Both validators share one disk, and the chain halts while one is down.

| Seconds | 40M | 400M | Ratio of the medians |
|---|--:|--:|--:|
| Restart to first vote | 1.7-2.9 | 12.9-16.1 | 6.5 |
| An executor's restart | 1.2-3.1 | 8.2-9.1 | 7.0 |
| The longest checkpoint, which is paced | 3.0-3.6 | 12.4-15.2 | 3.9 |
| Empty disk to first vote | 2.5-2.9 | 27.6-29.8 | 11.0 |
| First start, from the genesis file | 3.3-7.3 | 34-72 | **15.8** |

The first start misses the goal of 12. Of its time, 30 to 58 s pass before the state is verified, against 5 s in a restart. In them both validators copy and sync 19 GB.

## Memory and checkpoint bytes are constant

After 21 minutes on the 16 machines, memory grew by 15 MiB a minute, and checkpoints by 80 bytes per transfer. Both were first taken for leaks.
With a lifetime of 20 s and 4,000/s, memory stayed between 70 and 79 MB from minute 7 to minute 13. The table has the default lifetime of 16,384 heights, 20M accounts,
15,000/s in bulks of ten, retention, and blocks 52 ms apart (one run, measured).

| Minute | Height | Anonymous memory | Live heap | `checkpoints/` |
|--:|--:|--:|--:|--:|
| 5 | 5,249 | 494 MiB | 357 MiB | 1,334 MiB |
| 10 | 10,945 | 687 | 458 | 1,741 |
| 15 | 16,961 | 731 | 462 | 2,048 |
| 20 | 22,849 | 732 | 476 | 2,004 |
| 24 | 27,649 | 732 | 458 | 2,001 |

Both stop growing when the payment window is full. The lifetime counts heights, so at the 82 ms that 320 machines reach with a 50 ms interval, that takes
22 minutes and not 17. The 16 machines were probably measured before that point; their run was not repeated.

The live heap is flat from minute 8 on, so the later growth is fragmentation in glibc's allocator. Each stored payment bucket kept two small allocations among
short-lived large ones. Without them a second run levelled off at 697 MiB. The remaining 240 MiB of free heap were not pursued.

At the plateau the checkpoints held 960 MB of base, 613 of windows, 327 of values, 132 of changes and 66 of parity.

## Every node restarts at peak

Every node was killed at 60,000 transfers/s, with 40M accounts and four cores each. The targets are 8 s without a block, and 15 s until the last first vote.
One run each of `794929cc`, before the changes below (measured). The figures are seconds after the kill, as half / 90% / the last of the machines.

| | 16 machines | 320 machines |
|---|---|---|
| Checkpoint verified | 1.7 / 2.5 / 7.3 | 2.6 / 3.5 / 6.9 |
| Replica started | 3.9 / 4.8 / 15.7 | 4.3 / 6.1 / 20.3 |
| Primary imported | 4.4 / 6.4 / 19.2 | 5.3 / 8.6 / 24.3 |
| First vote | 5.4 / 14.2 / 25.9 | 7.9 / 19.2 / four not within 65 |
| No block | 5.8 | 10.9 |

A start is bound by CPU time. The last of the 16 had lost 60% of its time to its host, and spent half of the rest on signatures that nothing used ([3460](bugs/3460-starting-node-verifies-batches.md)).
At 100,000/s, the last ones had long replays that wrote a checkpoint ([3461](bugs/3461-replay-writes-checkpoints.md)).

### One node's start

A node on four cores, without peers, with 40M accounts, 19M orders in its window, and 49 blocks with about 1.6M transfers to replay. Three alternating runs (measured).

| | `794929cc` | Now |
|---|---|---|
| Seconds until the replica starts | 4.0; 3.1; 3.2 | 2.1; 2.0; 2.0 |
| Seconds until `flat` has the certified root | 5.1; 4.0; 4.1 | 2.9; 2.9; 2.9 |
| The node's CPU seconds | 10.7; 9.0; 9.4 | 7.2; 6.9; 6.7 |

Three earlier pairs, beside other tests, took 7.0, 4.7 and 5.7 s against 3.8, 3.1 and 2.9 s. The changes were built together. Each one's gain is its threads' CPU time in those profiles.

| Change | CPU seconds, before and after |
|---|---|
| The replay merges the account changes up to each due checkpoint. Each delta enters the tree while its nodes are in the cache | 2.4, then 1.1 or less |
| The open orders load in parallel by second, and each table grows once. The last blocks are indexed while they are decoded, instead of being decoded again | With the decoding: 3.7, of which 2.1 ran on one thread. Then 2.6, of which 0.5 do |
| No signature is verified without a replica | Nothing without peers. It would have saved the slowest of the 16 machines 10.3 (from its samples) |
| A replay omits the earlier due checkpoints | Not measured |

The replay now compares the root with the certified one at each due checkpoint and at its end, instead of after each block. Each block's outputs are still compared with its certificate.

**The limit.** Hashing takes about 2.3 CPU seconds, and the first use of memory 1.2 to 2.0: 1 s on four cores. All of today's work, with one import of 1.6 CPU seconds, would take 2.1 s if no part were serial.
The serial parts are the process's start, the export (0.2 s) and a `fork` for each executor, guard and program check (0.3 s in all). A cross-check's import follows, and the network then waits 1 s for absent validators (C18).

### Not changed

| Option | Why not |
|---|---|
| Import during the replay | The cores are busy in both, and the executor would then have to catch up |
| Load the open orders after the first vote | It gains at most 0.3 s (calculated), and admission would wait instead |
| Checkpoints at different times | They do coincide, and blocks in them took a median of 269 ms against 228 (16 machines, including the time after a backlog). But a node writes for over half of the time, so every quorum would still have a writer. Joiners need equal heights |
| Delay the first checkpoint after a start | A wrong guess. Its thread took 2 to 3% of the late machines |

**What remains.** Some machines had their executors ready and voted only 4 to 8 s later. Their hosts took 20 to 40% of their time, so they executed the backlog's blocks of 100,000 transfers after the quorum had finalized them.
The four of 320 that never voted were already 12 to 71 blocks behind at the kill. In the one whose log was read, block sync, backfill and state sync then timed out side by side.
