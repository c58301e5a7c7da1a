# CPU per transfer, and the serial part of a large block

## Problem

The targets are 8 µs per transfer and validator (18 without AVX-512), 400,000 transfers/s and 1,000,000/s in bulks, for four validators on
16 cores. d329190 needs 25 µs without AVX-512, and its check takes 105 ms between prevote and precommit. At 15,000/s on 16 machines, signatures took
25 to 33 µs per transfer. **None of the three targets is shown to hold.** The serial part of a block is much shorter; the total CPU at high rates is not lower.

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
- Allocators and LTO were not tried again: `performance.md` found no gain. Page faults take about 0.3 µs.

## What remains

Without AVX-512, signatures take 16 to 18 µs, so 18 in all needs another signature library. In bulks, a height is mostly execution: `paged` and `tree` cost 1.1 to
1.5 µs per validator, against 0.5 for the others, and their largest item is SHA-256 of one message at a time. At 9 µs, four cores allow 450,000/s.
