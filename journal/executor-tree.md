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

## Rule version 2

The sections above describe the release 63c837c, which took 60% longer per block than the fastest executor. Version 2 adds
three hashes per receipt. The figures below are measured on a much busier machine (load average 30 to 55), without outputs
and including the commit, so they cannot be compared with those above. Identical binaries differed by up to 80% in CPU time.

CPU ms per block, 1 thread, 40M accounts, two runs. Each row adds to the one above.

| Option | 15,000 version-1 transfers | 131,072 | 15,000 posts | Result |
|---|---|---|---|---|
| Postings; one tree task per id range instead of one barrier per level; graviola only | 42, 36 | 250, 226 | 103, 95 | Baseline |
| The 16-lane kernel of commonware-cryptography for batches | 24, 21 | 138, 167 | 95, 94 | Kept |
| Hold lookups before the rules, index removals after them, a free bitmap instead of a B-tree; index reservation | 25, 22 | 144, 145 | 52, 69 | Kept |
| Prefetches between hash batches | 26, 19 | 134, 155 | 54, 55 | Kept, but within noise |

Final CPU ms per block of version-1 transfers, three alternating runs: 63c837c, then this version under rule version 2.
Latency was dominated by the run queue, and is omitted.

| Threads | 1,500 | 15,000 | 131,072 |
|---|---|---|---|
| 1 | 7.4, 7.8, 8.6 → 5.6, 5.2, 3.5 | 46, 49, 57 → 42, 34, 31 | 336, 313, 239 → 257, 219, 176 |
| 2 | 7.4, 5.8, 8.5 → 4.4, 4.2, 4.7 | 46, 42, 55 → 23, 33, 32 | 256, 338, 296 → 237, 177, 162 |
| 4 | 10.5, 8.5, 9.6 → 6.6, 5.9, 6.6 | 61, 54, 56 → 23, 42, 40 | 340, 312, 283 → 137, 231, 211 |

Over those nine runs, the medians for 15,000 bodies were 41 ms for unique transfers, 51 for holds, 46 for legs and 70 for
posts of random holds. Posts cost 1.4 to 2.4 times the unique transfers of their run.

### What failed

- Interleaving graviola contexts was expected to halve the hash time. A leaf fell from 298 to 237 ns, but a pair stayed at
  103 ns, because `finish` does not overlap. It remains the path without AVX-512.
- Windows took up to 63 bytes per hash where 37 were calculated, because glibc returns memory to the arena of the thread
  that allocated it. A spare list of chunks fixed only the payment window. One arena fixed both.
- Freeing the bodies after the rules did not lower the peak of 524,288-body blocks (3,139 MiB), because the next block
  allocates them again above the tree's high-water mark. Freeing them in segments while receipts grow, with one arena and no
  payment hash buffer, gave 3,051 MiB.
- Raising the index's load factor saved only 0.1 bytes per hash, and let a 4-entry shard fill up, so that a probe never
  ended. The differential tester found it, and `small_shards_keep_a_vacant_entry` covers it.

### Design reasons

- The supply and the opened counts are kept under version 1 too, so an upgrade scans no account.
- Expired payments stay in the index until their shard is rebuilt, so a removal only moves a position.
- Payment hashes are inserted before the rules, in parallel with the account loads. The rare unconsumed ones are removed
  afterwards.
