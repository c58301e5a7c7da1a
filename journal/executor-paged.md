# The paged executor

## Problem

Execute blocks on 40M accounts with fixed-size pages in a memory map, one overlay per block and `bitcoin_hashes`.

## Method

All figures are measured, on a shared 32-core AMD EPYC VM under other load: `thread_count` 4, overflow checks on, no LTO,
1 MiB pipes, outputs included, 100 expiries. A figure is a median over 41 blocks (15,000 transfers) or 7 (300,000), and
a range spans repeated runs. One binary varied by up to 45% between runs, so small differences are not significant.

## Options

Each row includes the rows above it. Blocks are Zipf(1.1), and `apply` has 3M accounts and 2M ids.

| Option | 15,000 (ms) | 300,000 (ms) | `apply` (ms) | Conclusion |
|---|---|---|---|---|
| Sorted record overlay, sharded tree | 10.2–13.1 | 136–200 | 634–1,318 | Baseline |
| Hash in staged batches of 16 (one run) | 11.1 | 134 | 1,131 | Kept for the gain below; uniform blocks went from 275 to 212 ms |
| Overlap sequential phases | 9.0–10.1 | 133–138 | 1,127–1,239 | Kept: faster small blocks |
| Inline and prefetch in the rule loop | 9.1–11.4 | 126–171 | 719–1,470 | The loop went from 14–16 to 10–12 ms; no end-to-end gain |
| Hash bodies while reading | 9.3–10.3 | 122–138 | 709–1,166 | Kept; the gain is within the noise |
| Stream `apply` (one run) | 10.6 | 153 | 761 | Kept: 160 MB less peak RSS |
| Prefault the next window index | 10.5–15.9 | 138–186 | 732–860 | Kept, see below |
| Stagger the prefault (final, one run) | 11.2 | 146 | 814 | Kept, see below |

SHA-256 in isolation, in ns per hash:

| Method | 65 bytes | 145 bytes | 385 bytes |
|---|---|---|---|
| One engine per input | 108 | 148 | 292 |
| Copy to a contiguous buffer first | 109 | 145 | 284 |
| Feed 16 engines, then finalize them | 106 | 145 | 288 |
| Stage 16 inputs, then hash each | 87 | 123 | 268 |
| Stage 16, feed 16 engines, then finalize (chosen) | 86 | 114 | 251 |
| Stage 16 padded inputs and read the midstate | 59 | 92 | 233 |

The last method is the fastest, but was rejected because it reimplements SHA-256 finalization outside the library.

The slowest `commit` while 100 blocks of 300,000 grow the window to 30M hashes, in ms:

| Index growth | 100 buckets | One bucket |
|---|---|---|
| Incremental migration only | 767–882 | 209–1,683 |
| Gradual prefault | 608–682 | 200–216 |
| Gradual prefault with a per-bucket delay (chosen) | 69 | not measured |

The slow commits coincide with first touches of huge pages, which suggests several ms per fault on this VM. Buckets of
equal size all faulted in the same block until the delay was added. With one bucket, about 30 of the 100 commits took
over 70 ms.

## Result

The final version takes 19 ms and 266 ms for uniform blocks of 15,000 and 300,000. At 300,000 Zipf transfers, `commit`
takes 13 ms, and both requests together use 1.4 µs of CPU per transfer (2.5 µs at 15,000). An empty block takes 0.08 ms.
Import took 0.54–0.75 s in most runs and up to 2.7 s in others. Peak RSS is 2.6 GiB with 8M hashes and 3.3–3.7 GiB with 30M.

## Rule version 2

The four executors had converged on the same rule code, so this one became an interpreter over a table. Its loop takes
about 4% of the process's CPU time in `perf`; SHA-256 takes about 60%.

The doubling index needed up to 56 bytes per hash (calculated) and could not remove any. Both windows now use a FIFO
queue with up to 1,024 index shards. A shard is rebuilt alone, to a random load factor, and drops its stale slots then.
Balances and opened counts are summed under both rule versions, so an upgrade scans nothing.

Measured in one run with 40M accounts and 4 threads: the upgrading block takes 0.12 ms. While 10,000 `apply` requests
add 100M payment hashes, the median takes 3.7 ms and the slowest 27 ms, and each hash adds 37.6 bytes. An empty block
then takes 0.48 ms, and the one that removes every bucket 0.09 ms with its `commit`. The resource tests measure 40.5 to
42.5 bytes per hash, which they accept but which exceeds the specification's 40.

A salted receipt needs five compressions instead of two. The figures below are measured CPU ms for `execute` and `commit`
of 15,000 Zipf(1.1) version-1 transfers on 1M accounts and one thread. Ranges span three alternating runs, at a load
average of 20 to 50 on 32 cores, so compare only within a row.

| Hashing under version 2 | 63c837c | Option | Conclusion |
|---|---|---|---|
| Unchanged | 23.3–25.1 | 26.2–29.9 | Baseline |
| `tape-sha256`, `hash_many` | 30.8–35.8 | 48.4–55.1 | 40% is in `memcmp`, probably masked loads from a dangling empty prefix |
| `tape-sha256`, empty prefix at a valid address | 27.2–30.6 | 24.9–26.5 | Fastest, but rejected: `flat` uses that library |
| Constant padding, then the library's midstate | 19.0–22.9 | 19.1–19.6 | Chosen, reversing the rejection above. A test compares it with the library's hash |

Hashing the outputs after the join with the account tree was a wrong guess: it gained nothing clear on large blocks, and
took 1,500 transfers on 4 threads from 2.0–2.5 to 2.4–3.1 ms.

The final version under rule version 2, measured in the same way (ms):

| Transfers | Threads | Latency, 63c837c | Latency | CPU, 63c837c | CPU |
|---|---|---|---|---|---|
| 1,500 | 1 | 2.8–3.9 | 3.3–4.1 | 3.0–4.4 | 3.6–4.5 |
| 1,500 | 2 | 2.4–2.7 | 2.7–2.9 | 4.5–5.8 | 5.3–6.0 |
| 1,500 | 4 | 1.9–2.3 | 2.0–2.5 | 5.0–5.8 | 5.7–6.6 |
| 15,000 | 1 | 20.3–25.2 | 20.3–28.5 | 22.7–28.2 | 22.5–31.3 |
| 15,000 | 2 | 13.6–14.7 | 12.1–14.8 | 28.8–31.0 | 23.0–28.7 |
| 15,000 | 4 | 7.0–8.2 | 7.1–8.4 | 22.4–25.9 | 21.8–25.1 |
| 131,072 | 1 | 94–157 | 127–213 | 99–167 | 136–226 |
| 131,072 | 2 | 75–102 | 106–132 | 130–180 | 170–214 |
| 131,072 | 4 | 65–80 | 80–90 | 186–207 | 199–209 |

The target of at most 5% above 63c837c is missed in most rows. With the reverted output hashing, 15,000 unique transfers
used 27–40 ms of CPU on one thread, holds 35–46, legs 39–41 and posts 48–58.

## Batched SHA-256 and full windows

The state has 40M accounts and 15M hashes in 20,000 buckets of each window. Blocks are unique Zipf(1.1) transfers with 8
expiries, without outputs, on 4 threads. All figures are measured on a 32-core Zen 5 VM at a load average of 50 to 290,
without hardware counters. CPU time varies by about 20% between runs, and wall time says little.

The multi-buffer libraries that we know of are used by another executor, hash only 64-byte messages, or are C and
assembly. So the kernels are our own. Per 64-byte block, `bitcoin_hashes` takes 36 ns, two interleaved SHA-NI lanes 23 ns and
16 AVX-512 lanes 14.5 ns. SHA-NI therefore also takes every batch that fills at most 10 lanes.

CPU ms for `execute` and `commit`, before and after each change. Compare only within a cell.

| Change | 1,200 | Large block | Conclusion |
|---|---|---|---|
| Kernels | 8.2 → 6.0 | 388 → 340 (200,000) | Kept |
| Cached window subtrees, batched bucket leaves, concurrent merges | 6.0 → 4.4 | 340 → 300 (200,000) | Kept. Each block had rehashed 40,000 window records |
| Prefetch in tight loops | 4.8 → 4.2 | 145 → 129 (100,000) | Kept. Prefetches among other work had taken 18% of the CPU time |
| Index groups of 16 slots, counting sort by expiry, branchless tree walk, smaller tree tasks | 3.8 → 3.5 | 119 → 113 (100,000) | Kept |
| Explicit SSE2 match in a group | not measured | 134 → 122 (100,000) | Kept. The compiler had made the portable loop scalar in insertions |
| Prefetch one tree level ahead, replace bucket records in place | 2.8 → 2.7 | 112 → 106 (100,000) | Kept; within the noise |
| Write hash inputs in place, prefetch the second group | not measured | 104–109 → 108 (100,000) | Kept; within the noise |
| Loads instead of prefetches | not measured | 122 → 125 (100,000) | Rejected |
| Prefetch to L2 only | not measured | 122 → 137 (100,000) | Rejected |
| Index rounds of 2^20 instead of 2^19 hashes | | | Rejected: 10% more page faults in `import`, and no faster insertion |
| Huge pages for the heap (glibc tunable), before the tight loops | 5.6 → 5.4 | 183 → 141 (100,000) | Not built: it needs another allocator, and an idle executor must stay small |

The rejected options were one-line experiments, and have no commit.

CPU ms per request in two alternating runs, with identical results:

| Request | 604e341 | AVX-512 | SHA-NI only |
|---|---|---|---|
| Block of 1,200 | 7.2–8.4 | 2.4–3.2 | 3.3–3.7 |
| The same with expiries throughout the window | 16.5–16.8 | 6.7–9.6 | 9.2–11.6 |
| Block of 50,000 | 114–139 | 61 | 66–76 |
| Block of 200,000 | 396–429 | 216–237 | 242–353 |
| `apply` of 1,200 | 6.2–6.6 | 1.5–1.9 | 2.3–2.6 |
| `apply` of 1.5M, merged | 686–747 | 530–551 | 703–794 |

### Restart

The roofline of `import` is calculated from the profile: 56M compressions take 0.83 s, copying the 2.6 GB file 0.22 s, and
zeroing 3.2 GiB at most 0.38 s. That is 1.4 s of CPU, or 0.36 s on 4 cores. The write sets of 1.5M transfers add 0.16 s of
hashing if merged, and 0.9 s block by block.

The best runs of `import` took 3.1–3.9 s of CPU and 1.1–1.4 s of wall time, against 5.0 s and 2.4 s before. Above the roofline
are the indexes (1.0 s) and 300,000 faults of small heap pages. The VM returns free memory to its host, so in other runs the
first touch of each page added up to 10 s of CPU, before and after. Peak RSS is 3.2 GiB after `import`.

## Rule version 4

A hash may take 26 bytes, 16 of which are the hash. The index of version 2 has 8-byte slots, and its FIFO queue cannot hold
buckets that grow in any order, so version 4 has its own window. Only the chosen design was built; the other rows are calculated.

| Index | Conclusion |
|---|---|
| 8-byte slots | Rejected: they need a mean load factor of 0.84 |
| 6-byte slots with a 16-bit fingerprint | Rejected: a rebuild must read every hash, which is a cache miss each |
| 7-byte slots with a 24-bit fingerprint, load factor 0.73 to 0.90 | Chosen: a rebuild is sequential |

Shards of up to 32 KiB were first on the heap. Their freed blocks stayed resident, and the resource test failed with 34.5 bytes per
hash at 4M hashes. Every shard above 4 KiB now has its own memory map, and the test measures 26.2 and 27.4, fixed buffers included.

The figures below are measured before that change, in one run on 4 threads, at a load average of 40 to 100 on 32 cores.

| Case | Result |
|---|---|
| 2^27 hashes in one bucket | 25.3 bytes per hash, and 29.3 while it is sealed |
| The 1,024 `apply` requests of 131,072 hashes that fill it | Median 31 ms, slowest 80 ms |
| The block that partitions that bucket | 3.8 s |
| Each later block of 262,144 sealed keys, the removal included | Median 37 ms, slowest 116 ms |
| The upgrade with 2^25 carried hashes, three runs | 55, 62 and 106 ns of wall time per hash; 88 to 98 ns of CPU in the first two |

Truncating the carried hashes in parallel, in batches of 2^20, then took the upgrade from 47–48 to 40–41 ns per hash in concurrent
runs, and its CPU time from 100–102 to 108–109 ns. That still misses the specification's 30 ns. One thread fills the arena.

CPU ns per transfer for `execute` and `commit`, with 4M accounts and alternating blocks of 15,000 Zipf(1.1) transfers. Each figure
is a mean over 150 blocks. The window fills for 300 blocks, and then holds 4.5M hashes. A block of version 3 has one expiry, which
is that version's cheapest case.

| Version | Filling | Full | Peak RSS |
|---|---|---|---|
| 3 | 1,850, 1,797 | 2,028, 1,936, 1,885 | 622 MiB |
| 4 | 1,836, 1,831 | 2,133, 2,083, 2,017 | 388 MiB |

The target of less CPU than version 3 is missed by 5 to 8% with a full window. Version 4 drops the replay window, but sorts and
hashes the sealed keys, and deletes each slot. In `perf`, SHA-256 takes 41%, index updates 8%, screening 6% and sorting 3%.

Prefetching four groups of a probe sequence instead of two gained nothing (2,069–2,096 against 1,993–2,094 ns), and has no commit.
Version 3 took 1,930 ns in that run.

## Partial states

A validator sends each block's accounts with a proof, and stacks up to 8 blocks. Only the first design below was built.

| Pending blocks | Conclusion |
|---|---|
| Merge after the reply, and keep an undo log | Chosen: lookups do not depend on the depth, and `commit` only drops a log |
| A stack of overlays | Rejected: every lookup of a hash, slot or tree node would search each overlay |
| Keep the old inner nodes in the log | Rejected: several times the memory, to speed up the rare `discard` |

The figures are measured CPU ns per transfer for `execute` without outputs and `commit`, on 4 threads and 1 MiB pipes. The state
has 40M accounts and 10M hashes, and seals as many keys as it adds. Each figure is a mean over 400 blocks of 2,500 or 16 of 100,000.
The binaries of one cell took turns on the same blocks, on a 32-core Zen 5 VM at a load average of 30 to 95. Compare only within
a cell, and take differences below 5% as noise. Zipf has the exponent 1.1.

| Change, on a partial state | Zipf, 2,500 | Uniform, 2,500 | Zipf, 100,000 | Uniform, 100,000 | Conclusion |
|---|---|---|---|---|---|
| Prefetch proofs, accounts and logged roots | 3,231 → 3,165 | 5,282 → 5,204 | 1,734 → 1,652 | 3,464 → 3,296 | Kept |
| Four times the work per woken thread, larger tree tasks | 3,165 → 2,694 | 5,204 → 4,774 | 1,652 → 1,656 | 3,296 → 3,203 | Kept. A block of 2,500 takes 0.6 to 0.8 ms longer |
| A kernel of 32 lanes for messages of one length | 2,449 → 2,404 | 4,052 → 4,012 | 1,438 → 1,502 | 3,044 → 2,834 | Kept for idle cores, see below |
| Read up to 2,048 proofs per task instead of 256 | 2,573 → 2,596 | 3,780 → 3,860 | 1,635 → 1,551 | 2,784 → 2,694 | Kept; near the noise |
| Read up to 4,096 bodies per task instead of 256 | 2,596 → 2,591 | 3,860 → 3,857 | 1,551 → 1,662 | 2,694 → 2,463 | Kept; inconclusive |
| All of them, against f6e52c97 | 2,847 → 2,465 | 4,452 → 4,045 | 1,534 → 1,407 | 3,007 → 2,715 | |
| The same changes on a full state, against b80950e5 | 2,434 → 2,190 | 3,584 → 3,287 | 1,193 → 1,207 | 2,102 → 2,091 | From the same run as the row above |

So a partial state costs 13 to 30% more CPU than a full one. With 1B accounts, a block of 245,760 takes 1,529 ns per transfer (Zipf)
or 3,550 (uniform), and one of 1,000 takes 4,249 (Zipf).

We expected more from the kernel. In isolation it took a tree node from 34–40 to 27 ns and a leaf from 111–126 to 83–88 ns in half
of the runs, and was up to 20% slower in the others, probably when another process shared the core. SHA-256 is about 38% of the profile.

The pipe and its wakeups are about 20%, and the pipe's lock serializes the sender's copy with ours. With `vmsplice` in the test's
sender, the executor used 2 to 5% less CPU, and a uniform block of 100,000 took 179 instead of 227 ms, in one run. Resuming a changed
leaf from the midstate of its verification would save 7% of the compressions (calculated), and was not built.

| Memory after `import` | Peak RSS | Each |
|---|---|---|
| Partial, 400M accounts | 388 MiB | 1.01 bytes |
| Partial, 1B accounts | 963 MiB | 1.01 bytes |
| Full, 40M accounts | 2,150 MiB | 56.3 bytes |
| 40M hashes | 986 MiB | 25.8 bytes |

The import of 400M accounts took 0.4 to 1.6 s of CPU in five runs, the read included. Three exceeded the specification's 1 s. In a
profile, zeroing new pages took longer than hashing, and the first touch of a page is slow on this VM.
