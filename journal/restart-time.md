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
