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
