# Tree executor

## Problem

Execute blocks on a persistent copy-on-write Merkle tree, with 40M accounts in 3 GiB. Hashing dominates: SHA-256
compression took 41% of the profile samples of the first version.

All figures are measured through pipes, with 40M accounts and `thread_count` 4, on a 32-core AMD EPYC VM shared with
other builds (load average 7 to 8). Block times are medians, with outputs. Recipients and senders follow a
continuous approximation of Zipf(1.1), scattered, unless marked uniform. Two values are two runs. Identical
binaries differed by up to 30% between runs, so the smaller gains are within noise.

## SHA-256 library

| Input bytes | graviola 0.4 | ring 0.17 |
|---|---|---|
| 65 | 106 ns | 158 ns |
| 145 | 136 ns | 179 ns |
| 385 | 291 ns | 335 ns |
| 6,145 | 3,698 ns | 3,775 ns |

graviola is faster at every size. Neither library has a multi-lane interface.

## Options tried

| Option | 15,000 transfers, ms | 300,000 transfers, ms | Result |
|---|---|---|---|
| First version: fan-out 8, level-by-level updates, batches of 2^17 changes | 12.1, 13.4 | 150, 143 | Baseline |
| One contiguous message for pair and transaction hashes | 12.1, 10.5 | 138, 132 | Kept |
| Batches of 2^15 changes | 12.4, 11.6 | 142, 136 | Rejected: no gain, and import took 2.0 and 1.5 s against 1.8 and 1.0 s |
| 32 nodes per task instead of 128, prefetch distance 4 instead of 2 | 11.4, 11.4 | 135, 129 | Kept |
| Receipts overwrite the bodies; huge pages are prefaulted on import | 11.5, 11.4 | 165, 124 | Kept: peak RSS fell by 24 and 42 MiB; import took 1.0 and 1.1 s against 3.2 and 1.2 s |
| Batches of 2^16 changes | 13.0, 11.2 | 149, 126 | Kept: peak RSS fell by another 17 and 8 MiB |

## Final version

| Workload | Result |
|---|---|
| Import | 0.95 to 1.13 s, 2,187 MiB |
| CPU per transfer, blocks of 300,000 | 1.17 and 1.31 µs |
| CPU per transfer, blocks of 15,000 | 2.3 and 2.5 µs; small blocks share fewer tree paths |
| Commit of 300,000 transfers | 0.17 ms |
| Apply of 3M changes and 2M ids | 632 ms |
| 524,288 uniform transfers after that apply | 395 ms, discard 2.9 ms, peak RSS 3,058 MiB |
| 100 blocks of 300,000 into one bucket (30M hashes) | median 156 ms, maximum 193 ms, peak RSS 3,560 MiB |

A fifth run was slower throughout: import 3.1 s, 12.9 ms for 15,000 transfers, and 160 ms at 1.43 µs of CPU each
for 300,000. Uniform blocks took 22 ms and 304 ms in that run. The cause of the import outliers was not isolated.

The first version took 22 ms for 15,000 uniform transfers and 260 ms for 300,000.

## Design reasons

These alternatives were not built, so the sizes are calculated.

- Copying the paths of a 3M-account apply would need about 1.2 GB, so `apply` writes in place.
- One arena per subtree would need no `unsafe`, but each arena would keep its own high-water mark, and sequential
  ids would double the memory. One shared arena keeps only the largest block's.
- A single hash table per bucket would rehash 30M entries in one block. Shards with different capacities resize in
  different blocks.
