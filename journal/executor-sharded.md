# The sharded executor

**Problem.** Execute a block over 40M accounts on 4 threads, using account-range shards with one Merkle subtree each
and `sha2` 0.11. SHA-256 takes about half of the CPU time, and the rules are sequential.

All figures are measured through the pipe, with outputs, on a shared 32-core AMD EPYC virtual machine at load
average 4 to 8. Each is a median over blocks; a range spans repeated runs. Noise between runs is about 15%.

## Options tried

Each row adds to the one above. Senders and recipients follow Zipf(1.1).

| Option | 15,000 transfers | 300,000 transfers | CPU per transfer at 300,000 | Outcome |
|---|---|---|---|---|
| `Sha256` streaming API; parallel hashing, then sequential rules | 12.1–14.3 ms | 167–230 ms | 1.14–1.42 µs | Baseline |
| Pre-padded batches of 16 through `compress256` | 9.7 ms | 139 ms | 0.82 µs | Kept |
| Pipeline of hashing, admission and settlement | 8.0–10.0 ms | 117–138 ms | 0.95–1.05 µs | Kept, although it costs CPU time |
| Reading the pipe as a fourth stage | 9.4–11.9 ms | 104–132 ms | 0.93–1.14 µs | Kept: 9–20 ms faster at 300,000 in five paired runs, but 0.7 ms slower on average at 15,000 |
| Prefetching 64 bodies at once instead of 16 ahead | 9.0–11.1 ms | 117–125 ms | 1.01–1.08 µs | Kept: within noise here, but 140 ms instead of 164–187 ms while a bucket grows to 30M hashes |

Batching in isolation, per hash: 106 to 58 ns for 65 bytes, 147 to 90 ns for 145, 293 to 237 ns for 385 and 550 to
495 ns for 833.

## Final figures

| Case | Result |
|---|---|
| Uniform, 15,000 and 300,000 transfers | 15.9 ms and 226 ms; the targets of 12 ms and 130 ms are missed |
| Zipf, 15,000 transfers | 1.6–2.0 µs of CPU per transfer; the target of 1.2 µs is missed |
| Empty block; 100 transfers | 0.08 ms; 0.6 ms |
| Commit; discard of 15,000 and 300,000 | 0.1–0.3 ms; 0.8 ms and 18 ms |
| Import | 0.5–1.0 s. Two runs of the baseline took 2.2 s and one took 0.7 s; the cause was not isolated |
| Apply of 3M accounts and 2M ids | 590 ms |
| Peak resident memory over all of the above | 2.71 GiB |
| 100 blocks of 300,000 into one bucket | Median 140 ms, maximum 173 ms; peak 3.35 GiB, about 39 bytes per hash |

## Choices made without a measured alternative

- **Shards of 2^18 accounts.** Accounts and digests fill exactly seven huge pages, and 40M accounts give 153 tasks.
- **An undo log of digests.** Discard copies digests back and rehashes no shard.
- **Linear hashing over small segments.** A single table would rehash 30M entries inside one block.

## Rule version 2

**Problem.** Add version 2 in a form that differs from the other executors: validate, then apply. A group is validated
against an overlay of balances and payment ids, so no leg is ever undone.

Measured at load average 18 to 48 with 40M accounts and Zipf(1.1). Blocks alternate between 63c837c and this version.
Each cell is the median CPU time per body in µs, commit included, with the worst of 15, 9 or 3 blocks in parentheses.

| Threads | Bodies | 63c837c | Version-1 transfer | Unique transfer | Hold | Post | Leg |
|---|---|---|---|---|---|---|---|
| 1 | 1,500 | 4.16 (7.68) | 4.04 (7.15) | 4.43 (5.50) | 4.02 (4.71) | 5.95 (6.69) | 4.71 (5.22) |
| 1 | 15,000 | 1.55 (2.59) | 1.71 (2.75) | 1.94 (2.73) | 2.06 (2.79) | 3.01 (4.38) | 2.15 (3.00) |
| 1 | 131,072 | 1.03 (2.01) | 1.24 (2.68) | 1.44 (1.52) | 1.95 (2.01) | 2.92 (3.80) | 1.70 (2.18) |
| 2 | 1,500 | 3.06 (4.35) | 3.09 (4.75) | 3.14 (3.88) | 2.67 (3.23) | 3.68 (4.37) | 3.18 (4.09) |
| 2 | 15,000 | 2.01 (2.42) | 1.94 (2.22) | 2.11 (2.85) | 2.30 (2.81) | 3.46 (4.18) | 2.42 (3.13) |
| 2 | 131,072 | 1.24 (1.35) | 1.84 (1.88) | 1.66 (1.69) | 2.44 (2.66) | 2.98 (3.16) | 2.17 (2.39) |
| 4 | 1,500 | 4.68 (6.83) | 5.41 (7.91) | 5.65 (6.92) | 5.42 (6.01) | 7.06 (8.44) | 5.95 (8.20) |
| 4 | 15,000 | 1.96 (2.61) | 2.31 (2.52) | 2.57 (2.85) | 2.68 (2.97) | 3.85 (5.05) | 2.96 (3.24) |
| 4 | 131,072 | 1.51 (1.70) | 1.80 (2.04) | 1.91 (1.94) | 2.45 (2.68) | 3.41 (3.44) | 1.99 (2.10) |

The target of at most 5% more for a version-1 transfer is missed: large blocks cost about 20% more, and 48% in one run.
V22 takes five compressions per receipt instead of two, which is an estimated half of the gap. The rest was not isolated.

| Later option | Measured | Outcome |
|---|---|---|
| Free slots in a sparse bitmap instead of a `BTreeSet`, and prefetching a post's recipient (not timed separately) | A post at 131,072 falls from 2.03 to 1.31 unique transfers on 1 thread, and from 1.79 to 1.57 on 4 | Kept |
| Size classes for index segments, on the guess that fragmentation dominates | 42.5 instead of 42.7 bytes per hash in the payment window's resource test | Dropped |
| Rebuilding segments at load factor 2/3 instead of 7/12 | 46.1 bytes in that test, although 1 to 2 bytes fewer at 33M to 67M hashes | Dropped |

Growing the payment window to 100M hashes by write sets of 250,000 takes a median of 89 ms each and at most 161 ms. It
uses 39.0 bytes per hash at 100M and 40.4 at 33M. The block that removes them all takes 1.3 ms, and an empty block that
upgrades 40M accounts takes 0.13 ms. An empty block in the resource test of many buckets takes 0.9 ms.

The replay window's resource test failed once under load with 58.9 bytes per hash. Work stealing decides which thread grows a bucket, and glibc
reuses freed memory only within that thread's arena. Eight runs each gave 38.8 to 40.8 bytes, and 37.4 to 37.5 with one arena, which is now set
(measured). That a shift between threads caused the outlier is inferred. The cost in allocator contention is not measured.

## Full windows: batched SHA-256 and bulk loading

**Problem.** With 40M accounts and 15M hashes in 20,000 buckets of each window, 40% of a large block was `sha2`
compressing one message at a time, a small block visited every bucket four times, and one thread imported the payments.

Measured through the pipe with 4 threads and unique Zipf(1.1) transfers, at load average 55 to 350. Cells are CPU time:
the range over alternating runs of the median block, commit included. Equal runs differ by up to 80%, and wall times
mostly measure the scheduler, so only large differences count. All variants gave identical replies.

| Variant | Runs | 1,200 (ms) | 35,000 (µs each) | 200,000 (µs each) | Import (s) | Merged apply of 1.8M (s) |
|---|---|---|---|---|---|---|
| Before | 4 | 5.6–6.8 | 1.66–1.97 | 1.26–1.61 | 6.0–11.0 | 0.74–1.28 |
| A: kernels, batches across shards, dirty bucket list, cached window leaves, multiply-shift fingerprints, bulk loading | 4 | 2.2–3.2 | 1.09–1.75 | 0.90–1.61 | 4.4–9.5 | 0.68–0.94 |
| B, kept: A with payment lookups in the hashing stage, shorter chunks and size classes | 4 | 2.5–3.2 | 1.29–1.41 | 1.11–1.26 | 3.7–4.0 | 0.47–1.04 |
| B without AVX-512 | 1 | 4.1 | 1.51 | 1.34 | 4.7 | 1.22 |
| B with `sha2` alone | 1 | 4.2 | 1.92 | 1.73 | 6.3 | 1.16 |

- **Kernels.** `sha2` has no multi-message interface. The last three rows give the kernels' own gain; the other parts
  of A were not timed separately. SHA-256 is now 21% of a large block, and cache and TLB misses are most of the rest.
- **Lookups in the hashing stage.** Sequential settlement falls from 20% to 9% of a large block's samples, which bounds
  the wall time. Each index slot is now visited twice, so B probably costs more CPU time than A.
- **Size classes for index segments** missed their goal: glibc's free-list search went only from 8.5% to 7.6% of a
  small block.
- **Slow blocks.** In 5,000 blocks of 1,200, the 99th percentile of CPU time is 1.8 to 1.9 times the median, and the six
  slowest blocks differ between two runs on the same input. A payment takes 36 to 39 bytes up to 23M hashes.
- **Not tried:** huge pages for the indexes, which need an allocator of their own, and mapping the checkpoint, which
  would move page faults into blocks.

**Restart roofline.** Copying the 2.64 GB checkpoint takes 0.2 s of CPU time. Its 56M compressions take about 0.9 s, an
estimate from the profile, and 30M index insertions at an assumed 10 ns take 0.3 s. The first touch of 3.1 GiB of huge
pages took 3.1 to 3.7 s in a separate program, but far less in some imports, probably when the hypervisor had already
backed the pages. That term explains most of the import's range. The best restart took 3.5 s of CPU time, which
extrapolates to about 1 s on 4 idle cores; the best wall time under load was 2.3 s. Peak memory is 3.42 GiB.

## Rule version 4

**Problem.** Keep up to 2^27 id hashes in 26 bytes each, of which the hash takes 16. The earlier index needs 14 bytes per entry
with its heap fragmentation. One hash may be in every bucket, and no growth, sealing or removal may stall a block.

| Option for the index | Bytes per entry | Outcome |
|---|---|---|
| The earlier segments, with 8-byte slots | 12 to 15 (measured above) | Too large |
| 6-byte slots in 16,384 heap segments | 8 and fragmentation, which was about 3.6 before (estimate) | Not built |
| 7-byte slots in 256 mappings, sorted, with staggered sizes | 8.9 (computed) | Kept |

Entries are deleted explicitly, some blocks after their bucket is removed. Ignoring stale entries, as the payment window does,
needs locations that are never reused, and pages of interleaved buckets are freed in no fixed order.

Measured through the pipe with 4 threads on a shared 32-core Intel Xeon virtual machine at load average 7 to 73, so wall
times are upper bounds. Equal runs differ by about 15%. Only the first and last rows were repeated after the last change to the index.

| Case | Result |
|---|---|
| CPU per transfer, commit included: 4M accounts, Zipf(1.1), alternating blocks of 45,000, a full window of 4.5M, sealing every tenth block | Version 3: 1.74 µs. Version 4: 1.67 µs. Six earlier runs, also with blocks of 10,000, gave version 4 from 3% less to 1% more |
| Peak memory per transfer in a window of 6.75M, block buffers included | Version 3: 82 bytes. Version 4: 32 |
| Peak memory per hash, in one bucket and in 65,536 | 25.6 and 25.8 bytes at 2^24, and 25.3 and 25.4 at 2^27. At 2^23, with the request buffers, up to 26.3 |
| Growth to 2^27 by write sets of 131,072 | Median 16 ms, maximum 40 ms |
| Empty block with 65,536 buckets | 1.0 ms of CPU time |
| Sealing 262,144 keys, with outputs | Median 24 to 41 ms, maximum 76 ms. The block that removes a bucket of 2^27 costs as much CPU time as the others |
| First sealing block of one bucket of 2^27 | 2.1 s, and 4.0 more bytes per hash. It was 4.1 s with a single-threaded partitioning |
| Upgrade with 2^25 carried hashes, commit included | 92 to 101 ns of CPU time per hash, and 63 to 66 ns of wall time at load average 70. Before the last change: 104 to 138 ns and 42 to 63 ns |

- **Version 4 is hardly cheaper in CPU time.** It saves the replay window, but sealing costs about 0.15 µs per key, and the
  compact index moves slots on every insertion and deletion. The account tree and the receipts dominate both versions.
- **The upgrade's limit of 30 ns per hash is not confirmed.** A quarter of its CPU time is 23 to 25 ns, but no run had four idle cores.
- **Dropped:** 64-bit sort keys with one gather per task, together with shorter prefetches. They measured no gain.
- **Kept:** updating one table at a time, with a rolling prefetch. The upgrade's CPU time fell by about 11% in three paired runs.

## Partial states

**Problem.** Execute on a witness instead of the accounts, with up to eight pending blocks, and with one copy of the rules.

These choices have no measured alternative:

- **The witness is modified in place.** The last account's leaf ends it, so a new account is appended to its bytes. One function
  hashes the proofs before and after the block. A bitmap over the branches, with ranks, finds a proof without hashing an id.
- **Discard rehashes.** A pending block keeps only the previous records or branch roots. That removed the undo log of digests, also
  from full states. The slower discard was not measured.
- **The next block indexes a pending block's ids,** so a lookup probes one index at any depth of the stack. A discard removes them,
  and indexes again the keys that they displaced.

`benches/transfer_cost.rs` measured the following through the pipe, with outputs and commit, on a shared 32-core AMD EPYC virtual
machine at load average 25 to 90. There are 40M accounts, and 10M hashes in a window that seals as many as it gains. The programs
of one comparison take turns on each block. Each cell is one run of 1M transfers. Equal programs differ by up to 6% within a run and
by 15% between runs. Wall times measured only the load.

| CPU µs per transfer, 1 thread | Zipf, 2,500 | Zipf, 100,000 | Uniform, 2,500 | Uniform, 100,000 |
|---|---|---|---|---|
| Full, before partial states (d91f118b) | 2.45 | 1.25 | 3.37 | 1.96 |
| Full, now | 2.20 | 1.13 | 3.01 | 1.76 |
| Partial, first version (f38c8716) | 2.79 | 1.51 | 3.87 | 2.50 |
| Partial, now | 2.45 | 1.34 | 3.43 | 2.29 |
| Partial, now, 400M accounts | | 1.49 | | 2.86 |

The first three changes below are cumulative. Each gain is near the noise, but their sum recurs in all four cases above.

| Change | Zipf, 2,500 | Uniform, 100,000 | Outcome |
|---|---|---|---|
| The id index in 32 mappings with huge pages, and shorter prefetches for lookups | 2.92 to 2.77 | 2.86 to 2.65 | Kept |
| An AVX-512 kernel that reads leaves and nodes in place | 2.77 to 2.68 | 2.65 to 2.59 | Kept |
| Prefetching the directory, the proofs and the accounts in separate passes | 2.68 to 2.56 | 2.59 to 2.42 | Kept |
| Prefetching whole proofs instead of their leaves | | 2.39 to 2.50 | Dropped, never committed |
| That, with the kernel's rounds inlined | | 2.50 to 2.45 | Dropped, never committed |

With 4 threads, waking the pool and its spinning were the largest cost of a small block:

| Smallest parallel step | Zipf, 1,000 | Zipf, 2,500 | Uniform, 2,500 | Outcome |
|---|---|---|---|---|
| 384 records | 4.56 | 3.17 | 4.57 | Before |
| 384 for pairs of stages, and 8,192 within a stage | 4.13 | 2.90 | 4.03 | Dropped: a third schedule for a similar gain |
| 2,048 | 3.37 | 2.92 | 4.38 | Kept |
| 8,192 | 3.29 | 2.47 | 3.66 | Dropped: such a block would take an estimated 20 ms on one thread |

What the higher threshold costs in latency on idle cores was not measured. SHA-256 is now about 40% of a block's samples, and
the id index's cache misses are 13% of a small block's. Huge pages removed less of those than expected.

| Import, 4 threads | CPU time | Peak memory, above 3.8 MiB |
|---|---|---|
| 40M, 400M and 1B accounts | 0.04, 0.30 and 0.76 s | 1.05, 1.00 and 1.00 bytes per account |
| 16.8M and 134M hashes | 2.5 and 26 s; 3.8 and 33 s before | 26.3 and 25.4 bytes per hash; 25.9 and 25.3 before |

From 8.4M to 16.8M hashes, each adds 25.4 bytes. The window, not the accounts, now bounds a restart.
