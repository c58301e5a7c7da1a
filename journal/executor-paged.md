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
