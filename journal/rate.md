# CPU per transfer, and the serial part of a large block

## Problem

The targets are 8 µs per transfer and validator (18 without AVX-512), 400,000 transfers/s and 1,000,000/s in bulks, for four validators on
16 cores. d329190 needs 25 µs without AVX-512, and its check takes 105 ms between prevote and precommit. At 15,000/s on 16 machines, signatures took
25 to 33 µs per transfer. **None of the three targets is shown to hold.** The serial part of a block is much shorter; the total CPU at high rates is only a little lower.

All figures are measured. The only quiet machine had no AVX-512. The one with it had a load average above 100, so it gave profiles and CPU times only.

## Profile of d329190

With AVX-512, 150,000/s offered, 2M accounts, one run. µs per transfer and validator, of 14.3:

| Signatures | `paged` | `tree` | `sharded` | `flat` | API, mesh | State | Logs, index, scrub | Pipes, receipt hashes | Replica |
|---|---|---|---|---|---|---|---|---|---|
| 4.2 | 1.55 | 1.25 | 0.64 | 0.53 | 1.4 | 1.1 | 1.9 | 0.8 | 0.6 |

Outside signatures and executors, no function takes more than about 0.3 µs.

## Signatures

µs per signature with commonware, Zipf keys and one thread, as the minimum (and median) CPU time of six alternating runs:

| Group size | 1 | 4 | 16 | 64 | 1,024 | 4,096 |
|---|---|---|---|---|---|---|
| 16 codegen units | 76 (102) | 21 (25) | 7.4 (9.7) | 5.6 (6.9) | 3.3 (4.4) | 3.2 (4.3) |
| One unit, no overflow checks in the library | 61 (72) | 16 (18) | 6.0 (8.0) | 4.4 (5.0) | 2.9 (3.1) | 3.0 (3.3) |

The same settings gave zebra nothing. A group thus has a fixed cost of 60 µs, and a lane's batch at 15,000/s holds about ten transfers. Three changes followed:

- A batch's header joins the group. Alone, with zebra, it cost about 30 µs.
- Fewer than four signatures use commonware's single verification, votes and relayed headers included.
- A peer's batch waits up to 5 ms for other jobs. Intake and forwards never wait. Nothing waits at the next two proposers, or between a proposal's
  arrival and its execution, so the delay is off a transfer's path. A proposer of a later round can cut 5 ms less.

On 16 machines, verification fell from 26-33 to 15-21 µs per transfer, and the time from a proposal to its batches stayed 0.7 ms. That comparison includes a
new dissemination path, which moved each relayed header's check to the I/O threads; the three changes were not timed apart.

**Not built: a cache of verified signatures.** `run_local.py` counts 1.00 to 1.01 verifications per transfer and node, because a busy entry node seals its own intake.
With many validators, only the entry node verifies a transfer twice.

## Hashing, the check and the commit

Four validators on 16 cores without AVX-512, 40M accounts, unique payments, a lifetime of 60 s and a `window_limit` of 2^27. Ranges cover three alternating runs of 10 to 12 s,
which is too short for any target.

| Bulks of 1,000 at 330,000/s | 7c0e84e | With e1afc03 and 6c7647e |
|---|---|---|
| Receipt hashes, µs (e1afc03 alone) | 0.39-0.40 | 0.31-0.32 |
| `flat`'s check; the commit, ms | 60-107; 78-123 | 28-34; 24-32 |
| Time per height, ms | 318-555 | 149-191 |
| p99, s | 1.3-4.1 | 0.50-0.80 |
| Total, µs | 10.3-11.5 | 10.7-10.9 |

- e1afc03 hashes ids and payment keys in parallel lanes, with tape-sha256. commonware hashes one message at a time without AVX-512. With it, the two are within 15% on
  long lists, and tape is up to a third faster on lists of 3 to 8. The guess was a factor of two without AVX-512; the gain is 20%. The node now shares this
  crate with `flat` instead of commonware with `tree`. A wrong digest would still disagree with three executors.
- 6c7647e runs the windows, the named accounts and the log's encoding beside the account tree, not before or after it.
- 1aac5fd publishes a block before its deltas are merged into the shards. It was not timed alone.

| All changes, also of blocks and logs | d329190 | 1aac5fd (before its rebase, except in the last row) |
|---|---|---|
| 140,000/s, 1 s interval: p99; µs | 1.42-1.77 s; 25.1-26.8 | 0.65-1.04 s; **26.4-28.4** |
| There, `flat`'s check; the commit, ms | 103-135; 44-84 | 30-40; 13-17 |
| Bulks at 400,000/s, 200 ms interval: p99; µs | 0.54-2.24 s; 8.2-8.9 | 0.33-1.16 s; **8.7-9.3** |
| Bulks at 480,000/s, which neither sustains: p99; µs | 4.1-9.7 s; 8.6-11.0 | 3.8-5.3 s; 8.9-9.5 |

**The total rose.** Blocks now close early, after 275 ms in the first row, which also explains most of the second. A smaller block shares fewer Merkle paths: executors
and state take about 0.7 µs more. The compact log's encoding costs 0.4 µs and the I/O threads 0.5 more, against 0.3 saved in hashing and on the replica thread.

## Smaller results

- The duplicate counter uses foldhash, not SipHash: the replica thread fell from 0.25-0.31 to 0.22-0.23 µs in bulks.
- Receipts are hashed by at most four threads, not one per core: 0.62-0.71 to 0.59-0.62 µs with the pipes.
- **Shared memory for the executors was not built.** The kernel's copies on both sides of the pipes take under 0.2 µs, and the protocol is released.
- LTO was not tried again: `performance.md` found no gain.

## Larger groups and fewer cache misses

With 604e341, 16 four-core machines with IFMA were 80% busy at 140,000/s, and signatures took 6.5 to 7.3 µs in groups of about 1,600.

Four validators on 16 cores without AVX-512, 10M accounts, unique payments, 250 ms blocks, three alternations of 8 to 10 s.
"Before" has the other changes since 604e341, the executors' included. The machine was about a tenth faster during its third run.

| | 604e341 | Before | After |
|---|---|---|---|
| 130,000/s: total, µs | 30.7, 28.6, 28.5 | 28.1, 28.8, 25.4 | 26.1, 25.3, 26.2 |
| Verification, µs | 19.8, 19.5, 19.4 | 19.3, 19.8, 17.4 | 17.4, 16.9, 17.6 |
| Mean group size | | 798-897 | 2,664-2,675 |
| p99, ms | 980, 535, 518 | 514, 521, 439 | **604, 581, 597** |
| Proposal to its batches, ms | 10-41 | 7-11 | **31-33** |
| 210,000/s, which none sustains: total, µs | 27.8, 24.0, 24.8 | 24.4, 23.7, 21.3 | 22.1, 23.6, 22.8 |
| p99, s | 7.4, 4.8, 6.1 | 6.2, 5.3, 2.6 | 3.2, 4.3, 3.5 |
| Verifications per transfer | 1.02-1.04 | 1.04-1.05 | 1.01-1.05 |

Each change alone, on a machine with IFMA and a load average of 50 to 260, which makes differences under a tenth uncertain:

| Change | Measurement | Before | After |
|---|---|---|---|
| Every job waits for its group: 0 ms at 30,000 signatures/s, rising to 28 ms at 150,000/s | Verification at 110,000/s, the one pair of three without a backlog | 3.62 µs, groups of 640 | 3.23 µs, groups of 2,223, p50 52 ms higher |
| Siblings share a cache line, and are prefetched while earlier pairs are hashed | The check of 35,000 Zipf transfers over 20M accounts, one thread, two pairs | 569, 544 ns | 537, 513 ns |
| Payment filters are prefetched | `may_contain` in bulks, one profile each | 0.11 µs | 0.04 µs, without the prefetch itself |
| The log's predictor has a smaller table, and prefetches receipts | Its functions in the same profiles | 0.43 µs | 0.25 µs |
| Admission hashes payment ids in lanes, and reads one account from the overlay instead of eight | Not timed alone | | |

**The delay does not raise the highest rate.** Under a backlog the groups were full already. It frees CPU time below that rate, for about 80 ms of latency.
At 15,000/s the delay is zero.

`bench` hedged up to its budget in an overload, because blocks were not full and no node reported a backlog of a million. It now takes the age of a
block's rows as evidence. The gain is within the noise above, because the first guess was mostly wrong: `resent` (34-76% there) also counts retries of refused
requests, which no node verifies, and real copies were at most 5%. The client libraries do not follow blocks, and keep only their budget (K11).

Tried without a gain:

| Option | Result |
|---|---|
| Groups of 8,191 or 16,000 instead of 4,095, with IFMA | 2.34 and 2.15 µs against 2.35. Groups of 1,600 take 2.68, and of 256, 4.31 |
| tape-sha256 in one codegen unit, with or without overflow checks | An inner node takes 42 ns against 39 with AVX-512, and 50 against 52 with SHA-NI |
| Forcing its AVX-512 lanes | It selects them on family 26, where they win by a quarter. On family 25 it selects SHA-NI, by its authors' measurements |
| The tag inside each message, not as a prefix | 4 ns per hash, for a copy of every input that is hashed in place |
| One codegen unit for commonware's SHA-512 | 2.26-2.67 µs against 2.34-2.43 |
| glibc with an mmap threshold of 32 MiB and a trim threshold of 64 MiB | 51 page faults per 1,000 transfers in the node, against 64, in one pair. Its growth alone needs about 50 |
| A cache of decompressed keys | Not built. Both libraries decompress a repeated key once per group, and this would need a fork of one |

## What remains

Without AVX-512, signatures take 16 to 18 µs, so 18 in all needs another signature library.
No faster one that follows ZIP-215 is known.
The first seconds at 140,000/s have twice the later p99 on 16 machines. The cause is not established; fresh memory takes about 14 µs a page on such machines.

In bulks, a height is mostly execution: `paged` and `tree` cost 1.1 to
1.5 µs per validator, against 0.5 for the others, and their largest item is SHA-256 of one message at a time. At 9 µs, four cores allow 450,000/s.

## Against d329190, for two minutes

Four validators on 16 cores without AVX-512 IFMA, 40M accounts, 140,000/s, one-second blocks. Three alternating runs (measured):

| | d329190 | 4bf4db5 |
|---|---|---|
| p99, ms | 3,204; 1,419; 1,482 | 651; 677; 707 |
| CPU per transfer, µs | 26.4; 24.8; 24.0 | 24.9; 24.4; 25.2 |
| The node's peak memory, MiB | 2,289; 1,997; 1,890 | 1,115; 1,099; 1,093 |

With IFMA, Local gave p99 1.9 s at 300,000/s for 30 s, and 18.5 s at 600,000/s in bulks. Small saturated at 190,000/s before the executors' tuning (604e341).

Against 5617c92, with 4M accounts at 120,000/s for 40 s, in three alternating runs (measured): p99 was 1,699, 1,338 and 1,332 ms, and 610, 601 and 598 ms for 4bf4db5,
which closes large blocks early. The whole machine used 13% less CPU time.
