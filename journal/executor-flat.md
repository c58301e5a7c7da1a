# The flat executor

**Problem.** Execute blocks over 40M accounts with contiguous arrays, in-place updates under an undo log and an array
Merkle tree, within 12 ms for 15,000 transfers and 130 ms for 300,000.

All figures are measured through 1 MiB pipes, with outputs, 40M accounts and `thread_count` 4, on a shared 32-core
AMD EPYC virtual machine with AVX-512. A value is the median block of one run; a range spans runs. One binary varied by
up to 30% between runs, so only interleaved runs are compared.

## Options tried

| Option | Before | After | Decision |
|---|---|---|---|
| Baseline: 16-lane hashing, parallel subtrees, prefetching, huge pages, one sequential rules pass | | 300,000 Zipf: 120–153 ms | The parts were not measured separately |
| Replay check and settlement pipelined on two threads | 300,000 Zipf: 126–142 ms; uniform: 184–205 ms | 109–111 ms; 161–169 ms | Kept. No gain at 15,000 |
| Discard restores accounts and tree concurrently | 300,000 uniform: 17–19 ms | 11–12 ms | Kept |
| Prefetch distance 48 instead of 16 | 300,000 Zipf: 109–111 ms; uniform: 161–169 ms | 108–110 ms; 210–220 ms | Rejected |
| Prefetch into L2 instead of L1 | The same | 113–122 ms; 179–204 ms | Rejected |
| Slowly growing arrays move to small-page mappings at 64 KiB, not to huge pages at 2 MiB | Growing to 30M hashes in 100 buckets, slowest block: 274–310 ms; peak RSS 3.09 GiB | 189–198 ms; 2.93 GiB | Kept. Commit rose from 0.1 to 0.4 ms |
| The next hash table is faulted in gradually | Growing to 30M hashes in one bucket, slowest block: 1,065 ms (one run) | 301–315 ms | Kept |

The rules pass is the largest phase, and 67% of its profile samples were on prefetch instructions, which suggests TLB
misses. That would explain why a longer prefetch distance did not help and a second core did. Pipe transfers take
about 40 ms of a 300,000-transfer block.

## Result

| Request | Time | CPU per transfer |
|---|---|---|
| execute, 15,000 Zipf(1.1) | 9.3–10.2 ms | 1.3–1.4 µs |
| execute, 15,000 uniform | 14–16 ms | 2.2–2.6 µs |
| execute, 300,000 Zipf(1.1) | 119–140 ms | 0.7–0.8 µs |
| execute, 300,000 uniform | 206–238 ms | 1.5–1.7 µs |
| execute, 300,000 Zipf(1.1), one bucket growing to 30M hashes | 165–175 ms | |
| commit | under 0.5 ms | |
| discard, 300,000 Zipf(1.1) | 6–7 ms | |
| import | 0.37–0.41 s; one run took 2.2 s | |
| apply, 3M accounts and 2M ids | 0.84–1.07 s | |

Peak RSS was 2.46 GiB, and 2.63 GiB after that apply. The baseline's apply ranged from 0.78 to 0.97 s, and one
instrumented run of the pipelined version took 0.37 s. The likely cause of this spread and of the slow import is the first
touch of memory that the guest had returned to the host; this was not confirmed.

## Rule version 2

**Problem.** The four executors had converged on the same check-then-apply code, and commonware hashes single messages with
`sha2`, which `sharded` uses. Version 2 also raises a receipt's hashing from about 2 SHA-256 blocks to 5.

The rules now mutate first, collect violations in a bit set, and roll back. The undo log records every write, so the dirty
bitmap is gone. The supply and the opened counts are maintained under version 1 too, so an upgrade reads no account.

Figures are measured as above, on Zipf(1.1) transfers. The binaries took turns on each block, on an oversubscribed machine, so
they are CPU times.

| Option | Before | After | Decision |
|---|---|---|---|
| `tape-sha256`, 32 lanes | | 26, 38 and 91 ns for messages of 1, 2 and 7 blocks | Kept. About 15 ns of each is the library's staging |
| Its `hash_many` instead of `hash_many_prefixed` | 44–66 ns for 2 blocks | 228–230 ns | Rejected. An empty prefix with a valid pointer removes the penalty |
| Prefetch 64 transactions in a burst, hash table keys as integers (not measured separately) | 15,000, 1 thread: 20.4 ms | 17.2 ms | Kept. A prefetch blocks on a TLB miss, so the earlier guess, a longer distance, could not help |
| Prefetch into L2, 2.7 times faster in a microbenchmark | 17.2 ms | 17.6 ms | Rejected again |
| Tournament trees instead of `BTreeSet` for expiries and free slots, with hold lookups in the burst | 131,072, 1 thread: a hold costs 1.7 unique transfers, a post 2.7 | 1.0 and 1.4 | Kept |

CPU time of version-1 transfers under version 2, relative to the previous executor under version 1, in three runs:

| Transfers | 1 thread | 2 threads | 4 threads |
|---|---|---|---|
| 1,500 | 1.06, 1.06, 1.10 | 0.93, 1.03, 1.07 | 0.89, 1.06, 1.20 |
| 15,000 | 1.04, 1.10, 1.17 | 1.04, 1.04, 1.30 | 1.09, 1.24, 1.49 |
| 131,072 | 1.17, 1.21, 1.27 | 1.07, 1.19, 1.35 | 1.25, 1.30, 1.65 |

The target of 1.05 is missed. The hash kernel is the largest part of the gap, followed by probes of the replay table.

A payment window that grew to 105M hashes in blocks of 131,072, over 1M accounts, peaked at 3.92 GiB. The median block took
155 ms of CPU and the slowest 250 ms, including one that expired nearly the whole window.

## Restart and small blocks on an aged state

**Problem.** Import 40M accounts and 15M hashes in each window (10,000 buckets each, 2.64 GB), then apply 1.8M transfers, as part of
a 1.5 s restart on 4 cores. Then execute unique Zipf(1.1) payments with low latency in blocks of 1,200, and at 0.5 µs of CPU
each in blocks of 50,000 to 200,000.

Figures are measured as above, with the file in the page cache, at load averages of 50 to 300 on 32 cores. The binaries took
turns on each request, and their replies were compared. Differences below about 10% are within the noise.

The import's roofline, computed from the hash costs above and assumed memory speeds:

| Part | CPU time |
|---|---|
| Hash 5M account leaves at 91 ns and 5M nodes at 38 ns | 0.65 s |
| Hash 720 MB of buckets at 11 ns per block | 0.12 s |
| Zero 3.2 GB of huge pages at 10 GB/s | 0.32 s |
| Copy 2.64 GB at 10 GB/s | 0.26 s |
| Index 15M payments at 10 ns | 0.15 s |
| Total | 1.5 s, or 0.38 s on 4 cores |

| Option | Before | After | Decision |
|---|---|---|---|
| Parallel import: bucket leaves share lanes, buckets share huge-page buffers, payments are sorted by shard, small replay tables are built on first use (not measured separately) | Apply: 705 ms, 1.07 s of CPU | 231 ms, 0.48 s | Kept. The import gained no CPU time until the next row |
| Write new tables before reading them. A read maps the zero page, and the write then needs a TLB shootdown | Import: 3.8–5.2 s of CPU, 26% in shootdowns | 2.4–2.7 s | Kept |
| Cached window nodes, equal shares of dirty leaves, serial hashing of up to 4 messages (not measured separately) | 1,200: 2.86 ms, 4.69 ms of CPU | 2.13 ms, 3.41 ms | Kept. Each window root takes 0.03 ms |
| The calling thread is a worker | 1,200: 2.77 ms | 2.50 ms | Kept |
| Radix sort of dirty ids; `hash_messages` instead of `hash_many_prefixed`, which saves 3–5 ns per message in a microbenchmark | 100,000: 110–111 ms of CPU | 104–106 ms | Kept |
| All threads fault in a large apply request's buffer | | No measurable change on warm memory | Kept: the serial read took 414 ms in a run with slow page faults |
| Probe the payment index in the parallel pass, and insert during hashing | 100,000: 74–79 ms, 115–118 ms of CPU | 61–68 ms, 127–131 ms | Rejected: each slot is fetched twice, and blocks of 1,200 gained only 3% |
| Prefetch accounts and payment slots in the parallel pass | 1,200: 2.09–2.52 ms | 2.29–2.58 ms | Rejected |
| Huge pages for the heap, and so for the payment index | 1,200: 3.39–4.05 ms of CPU | 3.19–3.92 ms | Rejected: within the noise |
| Prefetch into L2 | 1,200: 3.79 ms of CPU | 4.21 ms | Rejected a third time |
| Concatenate prefix and payload before hashing | 47 ns per node | 48 ns | Rejected |
| Build `tape-sha256` in one codegen unit without overflow checks | Node: 47 ns with AVX-512, 63 ns with SHA-NI | 44 ns, 50 ns | Open: a workspace profile setting, with a gain only in a microbenchmark so far |

The rejected options were not committed.

| Request | Before | After |
|---|---|---|
| import | 3.4–5.3 s of CPU; best wall time 3.7 s | 2.3–3.4 s of CPU; best wall time 0.74 s |
| import, SHA-NI only | 5.7–6.2 s of CPU | 3.7–5.9 s |
| apply, 1.8M transfers | 0.55–1.07 s of CPU; best wall time 0.45 s | 0.42–1.04 s; best wall time 0.17 s |
| execute and commit, 1,200 | 4.6–5.5 ms of CPU | 3.1–4.0 ms |
| The same, SHA-NI only | 4.9 ms of CPU | 3.5 ms |
| The same, over 9,000 expiries, first 20 blocks after import | 16–31 ms of CPU | 22–41 ms |
| execute and commit, 50,000 to 200,000, either kernel | 1.1–1.8 µs of CPU per transfer | 1.0–1.7 µs |
| Peak RSS after import and apply | 3.3 GiB | 3.1 GiB |

Some imports by either binary took 9 to 14 s of CPU and 4 to 6 s. The likely cause is again memory that the guest had returned to the host.

The goal of 0.5 µs is missed, and large blocks gained nothing beyond the noise. SHA-256 is half of their profile: a transfer needs
an estimated 20 compressions in 9 messages, half of them in the accounts tree, which is 0.35 µs at the best measured rate.
