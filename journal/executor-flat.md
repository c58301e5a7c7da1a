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

## Rule version 4

**Problem.** One window holds up to 2^27 hashes of 16 bytes at no more than 26 bytes each, in one bucket or in 65,536. A hash
may occur in every bucket. Growth, sealing and removal must not stall a block, and a transfer should cost less CPU than under
version 3, which maintains two windows.

The payment index did not fit. Its 8-byte entries cost 13 bytes after a rebuild, it keeps expired entries, and its sequence
numbers assume that hashes leave in the order in which they arrived.

| Option | Numbers | Decision |
|---|---|---|
| Buckets take pages of 32 hashes from one array | 16.4 bytes per hash (computed) | Kept. A 29-bit position leaves 19 bits of a 6-byte entry for the key |
| Pages of 256 hashes, one for each leaf | 256 MiB for 65,536 buckets of one hash (computed) | Not built |
| Hash chains through the pages | 24 bytes per hash, but an estimated five dependent cache misses per transfer | Not built |
| One entry per occurrence: by hash for the highest second, else by hash and second | At most two probe sequences | Kept. Buckets leave by ascending second, so a removal never looks for a successor |
| Each shard is a heap allocation, rebuilt at a random load factor | Measured: 31.7 bytes per hash at 27M, and 28.5 at 2^27, with the block buffers. The tables account for under 9 | Replaced. It is in the commit "Implement rule version 4 in the flat executor". The excess is attributed to heap fragmentation, which the design had underestimated |
| Equal shards in one array, which move to longer ranges from the last to the first | Measured: 26.9 and 25.6 bytes per hash, with the block buffers. Between the two sizes, 25.3 | Kept |
| Admission runs on the executing thread, because it no longer probes a table | Not measured separately | Kept |

Figures are measured with `benches/transfers.rs`: Zipf(1.1) transfers with outputs, `thread_count` 4, execute and commit, at load
averages of 35 to 80 on 32 cores. Two processes took turns on the same transfers. The table gives the mean CPU time per transfer in
nanoseconds, with one value for each run. A full window also seals and removes buckets.

| Accounts, block, window | Version 3, growing | Version 4, growing | Version 3, full | Version 4, full | Peak RSS, 3 and 4 |
|---|---|---|---|---|---|
| 1M, 1,500, 4.5M | 2,192, 2,237, 2,616 | 2,048, 2,102, 2,502 | 2,288, 2,608, 2,793 | 2,151, 2,445, 2,733 | 414 and 175 MiB |
| 1M, 45,000, 27M | 1,482, 1,385, 1,469 | 1,460, 1,338, 1,445 | 1,446, 1,468, 1,367 | 1,459, 1,469, 1,392 | 2,074 and 751 MiB |
| 40M, 15,000, 4.5M | 2,249 | 2,282 | 2,320 | 2,360 | 2,509 and 2,289 MiB |
| 1M, 245,760, 2^27 | | 1,143 | | 1,164 | 3,337 MiB |

**The CPU goal is met only for small blocks, by 2 to 7%.** With large blocks and a full window, version 4 costs 0 to 2% more. Sealing
takes what the replay window freed: a transfer needs a computed 0.8 SHA-256 blocks for its hash and its sealed key, where two windows
needed 0.75, and an index removal and a sort replace the second insertion. SHA-256 is 40% of the profile, and the removal about 4%.
The workload favours version 3, because all bodies of a block share one expiry.

| Event | Measured |
|---|---|
| Blocks of 245,760 up to 2^27 hashes in 273 buckets | Median 269–277 ms of CPU, maximum 407 ms |
| The same in one bucket | Median 272 ms of CPU, maximum 420 ms. The slowest took 1.2 s of wall time under that load |
| Blocks of 1,500 at 100,000 transfers/s | Median 3.2–3.9 ms of CPU. The maximum is 14–19 ms, against 6 ms under version 3; once per second a block sorts and seals a whole bucket |
| An empty block that seals 262,144 sorted keys | 9–15 ms of CPU; 22–38 ms if it first sorts a bucket of about 450,000 |
| The first seal of one bucket of 2^27 | 3.4 s of wall time, 7.1 s of CPU and 4.0 more bytes per hash. Later blocks take 10–11 ms |
| The upgrade with 27M carried hashes, with its commit | 0.47, 0.62 and 0.73 s of wall time, which is 17 to 27 ns per hash |

## Partial states

**Problem.** A live validator runs version 4 only on a partial state, over 400M to 1B accounts, in blocks of 1,000 to 245,760 transfers, with up to
8 pending blocks. The rules must exist once. Verifying a leaf adds 13 SHA-256 blocks to the 13 of its update, and 485 bytes to the request.

| Design question | Choice | Alternatives, none built |
|---|---|---|
| Where the accounts are during a block | In the witness's buffer, which the rules mutate. The last leaf ends a witness, so new accounts extend it into a witness of the larger tree, and one function gives the roots before and after | A copy of each leaf: 384 more bytes of memory traffic per leaf |
| From an id to its offset | A randomly keyed table of the block's leaves, 24 bytes each | An array by branch: 62 MB at 1B accounts, so two memory accesses per leaf in small blocks too. A table that keeps the order: senders could cluster it |
| When proofs are verified | Before the rules. Threads take turns reading from the pipe, and hash what they read | After the rules, sharing the SHA-256 state of each leaf's unchanged prefix: a computed 3 of about 38 blocks per leaf, but the rules would run on unverified bytes |
| What a discard needs | The previous branch roots, 36 bytes each. It rehashes the levels above | A log of inner nodes: a computed 109 MB for each pending block of 245,760 uniform transfers over 1B accounts |

The stack broke one assumption of the window: a later pending block can reclaim a removed hash that an earlier block's undo log names. The revert now
promotes that occurrence only if its index entry still exists. `tests/partial.rs` fails without that condition.

Figures are measured with `benches/transfers.rs`: 40M accounts, a full window, outputs, 1 MiB pipes, `thread_count` 4, execute and commit, at load averages of
25 to 90 on 32 cores. The binaries took turns on each block, and their replies were compared. Values are the mean CPU time per transfer in
nanoseconds, one for each run. Differences below about 7% are within the noise.

| Change | 2,500 Zipf | 2,500 uniform | 100,000 Zipf | 100,000 uniform | Decision |
|---|---|---|---|---|---|
| No log of inner nodes, in the full form too (with the rest of 23c655f1) | 2,603 → 2,391 | 3,965 → 3,722 | 1,324 → 1,259 | 2,137 → 2,029 | Kept. A full state's discard of 100,000 uniform transfers over 4M accounts rose from 11–14 to 77–92 ms of CPU, and takes 53–62 ms with the kernel |
| An AVX-512 kernel for equally long messages | 3,323 → 2,708 | 5,253 → 4,223 | 1,740 → 1,451 | 3,875 → 3,377 | Kept |
| Proof nodes in a compact, reused buffer, and a prefetch of the proofs | 2,708 → 2,622 | 4,223 → 4,022 | 1,451 → 1,412 | 3,377 → 2,969 | Kept |
| The leaf table is prefetched while it is built, and its lookup is inlined (means of three runs) | 2,417 → 2,381 | 3,626 → 3,596 | 1,235 → 1,303 | 2,740 → 2,567 | Kept, but within the noise |
| A large witness is read 1,024 proofs at a time, not 128 (means of three runs) | 2,381 → 2,396 | 3,596 → 3,609 | 1,303 → 1,200 | 2,567 → 2,461 | Kept. The pipe's lock was 6% of the profile |
| Blocks under 8,192 bodies on one thread (means of three runs) | 2,396 → 2,173 | 3,609 → 3,228 | | | Rejected, and not committed. Wall times were equal on the loaded machine, but with idle cores one thread should lose |

The kernel alone, in nanoseconds per message, as the best of 40 repetitions:

| Variant | Node (65 bytes), 32 lanes | Leaf (385 bytes), 32 lanes | Leaf, 16 lanes |
|---|---|---|---|
| `tape-sha256` | 39 | 100 | |
| Masked loads merge the prefix, the payload and the padding; digests are transposed in registers | 21 | 70 | 125 |
| The compiler may not reorder a round's sums (kept) | 20 | 67 | 95 |
| The message schedule in memory (not committed) | 21 | 71 | 87 |

That is 9.6 ns per block. About 1,700 vector instructions for 16 blocks, at four per cycle and an assumed 3.3 GHz, give a roofline of 8 ns.

| Block | Full, before (22d7f9a3) | Full, now | Partial, first version (23c655f1) | Partial, now | Its median wall time |
|---|---|---|---|---|---|
| 2,500 Zipf | 2,546, 2,693, 2,746 | 2,220, 2,443, 2,477 | 3,010, 3,311, 3,469 | 2,464, 2,664, 2,759 | 6.5–8.1 ms |
| 2,500 uniform | 3,448, 3,575, 3,538 | 3,025, 2,957, 3,264 | 4,767, 5,011, 4,780 | 3,539, 3,778, 3,846 | 9.8–12.5 ms |
| 100,000 Zipf | 1,150, 1,221, 1,270 | 1,155, 1,036, 1,058 | 1,737, 1,636, 1,689 | 1,139, 1,205, 1,225 | 136–140 ms |
| 100,000 uniform | 1,980, 2,095, 2,107 | 1,611, 1,858, 1,711 | 3,352, 3,723, 3,747 | 2,222, 2,559, 2,456 | 216–262 ms |
| Peak RSS | 2,170–2,321 MiB | 2,169–2,252 MiB | 61–248 MiB | 62–247 MiB | |

| Partial state, one or two runs | 400M accounts | 1B accounts |
|---|---|---|
| Import | 0.32–0.48 s of CPU; 401 MiB, or 1.05 bytes per account | 0.76–0.87 s; 995 MiB, or 1.04 bytes |
| 1,000 Zipf | 2,481 | |
| 2,500 Zipf | 3,153 | 3,139 |
| 100,000 Zipf | 1,508 | 1,598 |
| 245,760 uniform | | 2,690; 500 ms of wall time; peak RSS 1,433 MiB |

Between windows of 6M and 26M hashes, each hash added 25.4 bytes.

SHA-256 is now about 40% of the profile, and the pipes 15 to 20%. **Uniform blocks of 100,000 reached only 380,000 to 460,000 transfers/s** on the loaded machine.
Their witness has 90 MB, and the likely limit is its passage through the pipe, whose writer allocates and copies every page. A writer that uses `vmsplice` was not tried.
