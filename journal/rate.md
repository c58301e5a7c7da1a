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

Without AVX-512, signatures take 16 to 18 µs, so 18 in all needs another signature library (built later: `signatures.md`).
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

## Witnesses and page faults

Measured on an idle AMD EPYC without IFMA: four validators on 16 cores, 40M accounts, three alternations of 18 s, which is too short for any target. "Before" has partial executors, the built-in
verifier and [paced copies](background-writes.md). The machine became faster during the runs, which favours "after", so the rows that name a change are better evidence than the totals.
The changes ran together, and each row is the CPU time of the threads that one of them affects, in µs per transfer and validator.

| Singly signed, 190,000/s, 500 ms blocks | Before | After |
|---|---|---|
| `vmsplice` of the witness: system time of the node's pipe threads | 0.44, 0.39, 0.38 | 0.24, 0.20, 0.21 |
| The same: system time of the executors, which no longer free the pipe's pages | 0.56, 0.55, 0.54 | 0.50, 0.42, 0.41 |
| Reused witness buffers: system time of the state's threads | 0.18, 0.16, 0.17 | 0.16, 0.12, 0.11 |
| **Reverted:** a trim threshold of 8 MiB instead of 1: system time of verification | 0.20, 0.12, 0.12 | 0.05, 0.04, 0.04 |
| **Reverted:** prefetching in a delta's merge: user time of the state's threads | 2.13, 2.10, 2.04 | 2.26, 2.01, 1.98, **within the noise** |
| Total | 19.7, 17.0, 16.6 | 18.4, 15.8, 15.6 |
| p99, ms | 1,766, 1,339, 534 | 2,209, 467, 1,104 |

| Bulks of 1,000, 450,000/s, 200 ms blocks | Before | After |
|---|---|---|
| Total | 11.2, 9.3, 8.9 | 12.2, 8.3, 7.7 |
| p99, s | 18.1, 9.0, 5.6 | 19.8, 6.5, 1.2 |

The two reverted changes are the commit "Keep a signature group's buffers mapped, and prefetch a block's merge", and the totals include them. With that threshold, bug 701's extended test
kept 70 MiB more after a halt than before it, against a limit of 64. Reusing the verifier's buffers would give that gain without the memory.

A pipe that refers to the node's pages lets an executor keep them, with `splice` or `tee`. The first design sent heap buffers and killed an executor that replied early, which would have exposed
whatever the heap held next. Each part of a witness now has a mapping that holds nothing else.

| Tried or considered | Result |
|---|---|
| Huge pages for the heap (`glibc.malloc.hugetlb=1`), three pairs of 9 s | No clear gain. The state's threads took 1.35, 1.53 and 1.39 µs of user time, against 1.39, 1.47 and 1.40 |
| The check reuses the witness's leaves | Not built. Its own reads of them take about 0.2 µs in a profile with 10M accounts |
| A radix sort of the index's postings; a tournament tree for their merge | Not built. The sort and the merge take 0.1 µs each |

**T3, T4 and T14 are missed.** Of the 15.6 µs, signatures take 5.9, the executors 3.3, the witness with the check and the merge 2.1, the API 1.0, the log's encoding and the window's index 0.6, the mesh 0.5, the index 0.4 and
checkpoints with the scrub 0.7. Bulks saturate 16 cores near 450,000/s; 1,200,000/s would need 3.3 µs, and the executors alone take 2.6. Outside signatures and SHA-256, no function takes over 0.3 µs.

## Against c2c0868

[earlier-figures.md](earlier-figures.md#four-validators-on-one-machine) has the method and the results of three alternations with 522f1e6, without IFMA. All of it is measured. CPU by thread, in µs per transfer and validator:

| | 100,000/s: c2c0868 | 522f1e6 | 400,000/s offered: c2c0868 | 522f1e6 |
|---|---|---|---|---|
| Verification | 19.8, 20.8, 18.6 | 7.6, 6.8, 6.4 | 13.2, none, 15.1 | 6.8, 6.0, 5.6 |
| Executors | 3.2, 3.4, 3.0 | **4.0, 3.6, 3.4** | 1.9, none, 2.3 | **2.9, 2.4, 2.4** |
| The state's threads | 1.9, 2.1, 1.7 | **2.9, 2.5, 2.3** | 1.1, none, 1.2 | **1.6, 1.3, 1.3** |
| API | 2.2, 2.5, 1.9 | 2.0, 1.6, 1.5 | 0.9, none, 1.1 | 1.1, 0.9, 0.8 |
| I/O | 0.7, 0.8, 0.7 | **1.0, 0.8, 0.8** | 0.4, none, 0.5 | 0.6, 0.5, 0.4 |

These divide by the transfers sent, so they understate c2c0868 in the overload, where it did not execute all of them.

**At 100,000/s the whole CPU gain is in verification.** The rest took 11.9, 12.7 and 10.6 µs, and now takes 14.3, 12.3 and 11.6. Witnesses are the likely cause; the changes were not timed apart here.
In return an executor has an eighth of its memory at that rate. In the overload a node has about 270 MiB more anonymous memory than before.

At 100,000/s, the p99 of each 30 s was 613 to 941 ms with c2c0868, and 533 to 623 ms with 522f1e6. The slowest transfer took 1.18 to 1.26 s, and 1.14 to 1.15 s.
c2c0868's defaults sustain only 32,768/s, so its two minutes drew on the burst pool.

The virtual CPUs waited 96 s in all for the host during the first round of 522f1e6, and 36 s during the second of c2c0868, against at most 2 s in the others. Those two are each commit's worst.
The second overload of c2c0868 reached the measurement's timeout of 72 s while its directory was being deleted, so its report was lost.

## Figures of earlier commits

These were in `docs/performance.md`, which defines the set-ups. All are measured, and all precede partial executor states.

### Cost of the fixes since 04284e4

Four validators on an otherwise idle 32-core AMD EPYC machine, with one-second blocks, Zipf load and 5,000 reads/s. The two commits ran alternately, three times each:

```sh
python3 benchmarks/run_local.py rate=15000,seconds=40,reads=5000,unique=1
```

| | `04284e4` | `78cf969` |
|---|---|---|
| p99 of transfers | 1,068, 1,072, 1,072 ms | 1,073, 1,067, 1,073 ms |
| CPU per transfer and validator | 61.0, 66.8, 63.1 µs | 66.3, 62.1, 66.8 µs |
| p99 of reads | 7, 8, 9 ms | 7, 7, 7 ms |
| A node's memory | 649 to 654 MiB | 609 to 622 MiB |

The [upgrade steps](../CHANGELOG.md) give the costs in disk space and availability.

### Cost of rule version 4

The same set-up without reads or AVX-512 IFMA, in runs of 30 s: `benchmarks/run_local.py rate=15000,seconds=30,unique=1`.

| | `c2c0868` | `756851e` |
|---|---|---|
| p99 of transfers | 1,080, 1,072, 1,070 ms | 1,116, 1,076, 1,071 ms |
| CPU per transfer and validator | 62.4, 61.0, 59.4 µs | 65.9, 59.2, 55.9 µs |
| A node's memory | 590 to 594 MiB | 563 to 571 MiB |

### Local rates and executor memory

With IFMA at c14eae7, unless a row names another commit. Each run lasted two minutes, with a lifetime of 60 s and a `window_limit` of 2^27.

| | Set-up | Goal then | Measured |
|---|---|---|---|
| One signature per transfer, 500 ms blocks | Local | 400,000/s | **280,000/s** with p99 0.83 s |
| CPU per transfer and validator: singly signed; in bulks | Local | 8 µs | **12.9**; 8.6 µs |
| The same, singly signed at 140,000/s, without AVX-512 IFMA (`4bf4db5`) | Local | 18 µs | **24.4 to 25.2 µs** |

Of the 12.9 µs, signatures took 4.5 with commonware, the executors 2.7 and the node's check 1.5. A backlog settled at about 300,000/s on four cores.

At 15,000/s, an executor had 3.2 GiB of anonymous memory after 25 min on Small (4bf4db5), and 3.0 to 3.3 GiB after 38 min on Local (1853e05), against a goal of 3.5.
In the first of those runs the node had 1.8 GiB and still grew by 20 MiB a minute, which was bug 701. A restart on four cores spent 4 to 8 s in the executor's import, beside the live load.
