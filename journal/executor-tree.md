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
  103 ns, because `finish` does not overlap.
- Windows took up to 63 bytes per hash where 37 were calculated, because glibc returns memory to the arena of the thread
  that allocated it. A spare list of chunks fixed only the payment window. One arena fixed both.
- Freeing the bodies after the rules did not lower the peak of 524,288-body blocks (3,139 MiB), because the next block
  allocates them again above the tree's high-water mark. Freeing them in segments while receipts grow, with one arena and no
  payment hash buffer, gave 3,051 MiB.
- Raising the index's load factor saved only 0.1 bytes per hash, and let a 4-entry shard fill up, so that a probe never
  ended. The differential tester found it.

### Design reasons

- The supply and the opened counts are kept under version 1 too, so an upgrade scans no account.

## Full windows

The state has 40M accounts and 15M hashes in 20,000 buckets in each window. Blocks hold unique Zipf(1.1) transfers, with
outputs and the commit, on 4 threads. The load average was 50 to 250 on 32 cores, so wall times show only the run queue, and
identical binaries differed by up to 40% in CPU time. The VM's host backs pages lazily: page faults took 0.5 to 9 s of an import.

CPU time, 604e341 → this version, medians of four alternating runs. The SHA-NI column disables AVX-512 in the source.

| Request | AVX-512 | SHA-NI |
|---|---|---|
| 1,200 transfers | 4.0 → 2.5 ms | 7.2 → 2.8 ms |
| 50,000 | 70 → 65 ms | 117 → 66 ms |
| 200,000 | 245 → 242 ms | 387 → 254 ms |
| Apply of 1.8M transfers, merged | 1.0 → 0.83 s | 1.24 → 0.88 s |
| Import | 5.7 → 5.5 s | 6.8 → 6.8 s |

The large blocks grow both windows, so those rows and the import include the host's faults. Three simultaneous runs with
AVX-512 separate them. Their medians:

| Request | User time | Total CPU time |
|---|---|---|
| 1,200 transfers | 4.06 → 1.78 ms | 4.30 → 2.24 ms |
| 100,000 | 136 → 82 ms | 153 → 107 ms |
| Import | 3.7 → 1.9 s | 8.4 → 4.0 s |

The import's roofline is about 1.3 s of CPU time, or 0.33 s on 4 cores (calculated): 56M compressions at 10 ns, and 3.3 GB
zeroed and 2.6 GB copied at an assumed 8 GB/s. SHA-NI adds 0.56 s. The best import of a nearly final build took 2.3 s of CPU
time, and the best wall time was 1.5 s. The rest is mostly the 30M index insertions, at 13 to 30 ns each.

### Each change

Single runs, so a difference below 20% is within noise unless it is a microbenchmark or a share of a profile.

| Change | Gain |
|---|---|
| Own AVX-512 kernel, which inserts the tag and the padding in registers | 100,000 transfers: 180 → 163 ms |
| SHA-NI kernel with two messages | 20 ns per block, against 42 to 52 ns for interleaved `graviola` contexts (above) |
| A fixed order of the AVX-512 round's additions | 11.7 → 10.1 ns per block |
| Cached roots of 64 window records | 1,200 transfers: 7.2 → 4.9 ms |
| Cuckoo index; payments are looked up in parallel and inserted after the commit | 100,000 transfers: 148 → 143 ms, wall 76 → 56 ms. Apply: wall 687 → 389 ms |
| Huge pages for the heap | User time: 100,000 transfers 96 → 82 ms, import 2.6 → 1.9 s. No gain in total CPU time while the windows grow on this host |
| Import reads into the leaves on every thread | With huge pages: wall 3.4 → 2.0 s |
| Fewer allocations in tasks, which contended for the `malloc` lock; prefetches between SHA-256 blocks | 1,200 transfers: 3.2 → 3.0 ms. 100,000: 122 → 116 ms |
| Several buckets share a batch of leaves | SHA-NI's 7% of the import's profile moved to AVX-512 |
| Receipts are written in place | The rules: 5.1 → 3.8% of the profile |

### What failed

None of these was committed.

- Three interleaved SHA-NI messages took 24 ns per block, and four were no faster than two.
- Keeping both groups of an index entry within 1 KiB, to share a TLB miss, gained nothing and slowed the growth of shards.
- `prefetchw` for the targets of node copies gained nothing.
- A heap that grows by 64 MiB, with an `mmap` threshold of 8 MiB, raised the peak of 524,288-body blocks from 3,078 to
  3,106 MiB. Freeing the working set's references or the arena's lists did not lower it. `malloc_trim`, 16 MiB and 5 MiB gave
  3,066 to 3,074 MiB.
- Large blocks did not reach half their CPU time with AVX-512. Hashing is now 26% of their profile. About 24% is tree access,
  mostly cache misses, because copying a node touches two random addresses.

## Rule version 4

A hash may take 26 bytes, of which 16 are the hash. One hash may be in every bucket, and buckets leave in another order than
their hashes arrived. The payment window's log and index fit none of that.

| Option | Bytes per hash (calculated) | Result |
|---|---|---|
| The existing index: 8-byte entries at a load of 56 to 85% | 25.8 to 30.7 | Not built. It also detects expired entries by arrival order |
| One index per bucket | | Not built: the check for a duplicate would probe every bucket |
| 6-byte entries, 10 per cache line, at a load of 72 to 90% | 24.4 | Built. A 16-bit tag cannot place an entry in a larger table, so growth rereads the hashes |

A hash's primary entry names its highest second, and each other occurrence has an entry keyed by second and hash. So a
lookup takes at most two probes. A removed bucket leaves the index over the next blocks, after each commit's reply.

Measured through pipes, with outputs and the commit, on 4 threads at a load average of 40 to 70. The state has 4M accounts,
and blocks have 25,000 Zipf(1.1) transfers. The window grows to 10M hashes in 400 blocks. Version 3 has one expiry per block,
which is its best case. Three runs of each version, all at once. CPU ns per transfer:

| Blocks | Version 3 | Version 4 |
|---|---|---|
| 11 to 500, mostly growth | 1,591, 1,592, 1,601 | 1,702, 1,707, 1,715 |
| 501 to 1,000, steady | 1,459, 1,445, 1,422 | 1,546, 1,543, 1,542 |

**The goal of less CPU time than version 3 is missed by 7%.** Version 4 saves the replay window. But it sorts, hashes and
sends each key once more, and deletes each index entry, where version 3 overwrites it. In a profile, SHA-256 takes 40% under
both versions. Caching the bucket of a second and a longer radix in the sort gained nothing measurable: the gap was 4 to 8%
before. Not tried: filling an entry's first group first, so that most operations miss one cache line instead of two.

| Other measurement, one run each | Result |
|---|---|
| Growth to 2^27 hashes in blocks of 245,760, with 1,000 accounts | 25.1 bytes per hash. Median block 210 ms, maximum 684 ms (wall time, on the busy machine) |
| Peak RSS per hash at 6M, 16M and 32M hashes | 27.6, 26.4 and 25.9 bytes, so small windows exceed the limit. The cause was not isolated |
| The model's resource tests | All pass. They report 28.2 to 28.8 bytes per hash, within their tolerance |

## Partial states

A live validator runs rule version 4 only on partial states, so the witness is the hot path. A touched leaf is hashed twice,
before and after the block: 26 SHA-256 blocks up to its branch root, where a full state needs 13 (calculated).

### Design

The alternatives were not built, so their sizes are calculated.

| Decision | Alternative | Reason |
|---|---|---|
| Tiles of 1,024 branch roots, written in place | The copy-on-write tree above the branches | 1.0 against 1.07 bytes per account, no pointer per node, and 36 bytes per changed branch in a pending block instead of 480 per copied node |
| The changes are written into the witness, and new accounts are appended to it | Decode the proofs into nodes | The result is a witness of the next state, so one function computes both roots, and the last branch needs no special case |
| A block's id hashes enter the index after its reply, and a discard reverts them | One small index per pending block | A lookup stays at two probes with 8 pending blocks |

### Measurements

Measured through pipes, with outputs and the commit, on 4 threads at a load average of 30 to 90 on 32 cores. The state has 40M
accounts and 6M hashes in the window, and time advances at 100,000 transfers/s, so sealing and removals are included. A run has
180 blocks of 2,500 transfers or 6 of 100,000, after a warm-up. The compared binaries execute each block in turn. Identical
binaries differed by up to 30% between runs, and wall times showed only the run queue.

CPU ns per transfer, two runs. The first partial version is 3c6a04ca.

| Workload | Witness bytes per transfer | Full | Partial, first | Partial, final | Partial, final, 1 thread |
|---|---|---|---|---|---|
| Zipf(1.1), 2,500 | 482 | 2,980, 2,994 | 2,761, 3,210 | 2,534, 2,847 | 1,941 |
| Zipf(1.1), 100,000 | 285 | 1,168, 1,260 | 1,524, 1,488 | 1,257, 1,288 | 1,255 |
| Uniform, 2,500 | 968 | 4,592, 4,226 | 4,513, 5,210 | 3,563, 4,070 | 3,188 |
| Uniform, 100,000 | 928 | 2,191, 2,470 | 2,931, 3,312 | 2,425, 2,632 | 2,304 |
| Uniform, 2,500, 1B accounts | 970 | | 6,177 | 4,920 | |

| Other measurement, one run each | Result |
|---|---|
| Peak RSS per account after an import | Full: 56.7 bytes. Partial: 1.05 with 40M accounts, and 1.00 with 400M and 1B |
| Import of a partial state, with reading the file | 0.41 CPU seconds for 400M accounts, and 1.04 for 1B |
| Peak RSS per window hash after an import | 24.9 bytes with 6M hashes, and 24.6 with 32M |
| An empty block and its commit | 15 to 24 µs of CPU time with 40M to 1B accounts |

### Each change

One thread, one run, in the order of the workloads above. Each row is compared with the one before it. A difference below 5% is
within noise.

| Change | CPU time |
|---|---|
| The changed roots are swapped into the tree and become its undo log; buffers grow by an eighth; searches start near the previous result | −2, −5, −2, −4%. Peak RSS with uniform blocks of 100,000: 485 → 359 MiB |
| The next batch's proofs are prefetched between SHA-256 blocks | +1, 0, −8, −8% |
| The AVX-512 kernel loads whole blocks of pairs and leaves, and folds the constants of their padding block | −8, −4, −4, −1%, measured while it was fully unrolled (below) |
| A large heap advises huge pages for its first 32 MiB too | Not measurable in a short run, because the kernel merges pages later. Huge pages from the start gave −5 to +1% on 4 threads |

SHA-256 is now 40 to 55% of the profile, nearly all in 16 lanes. The kernel's pipe copies and page releases take about 10%, and
the window's index 10 to 15%, mostly in stalled prefetch instructions. On 4 threads, wakeups took about 15% of the first version's.

### What failed

None of these was committed.

- Threads that take turns to read a segment, and hash it in their own cache, saved no CPU time consistently and raised the wall time by 4 to 34%.
- A fully unrolled kernel was as fast as the loop in two builds. In a third, with the same instructions at another address,
  blocks took 30 to 80% more CPU time. The cause was not isolated, and the loop stayed.
- Tiles of 64 leaves, about one page each, gave −5% with 40M accounts and +2% with 1B, for 3% more memory.
- Keeping both groups of an index entry within 16 KiB cost 3 to 22% more CPU time and 10 MiB.

Not tried: reusing a leaf's hash state up to its first changed account. It would save about 7% of the hashing (calculated).

On a full state, the median wall time of a block of 2,500 rose by 0.8 to 1.2 ms against ad11998b, at equal CPU time. The index is
now updated after the reply to `execute`, which may delay the reader on a loaded machine. That was not isolated.
