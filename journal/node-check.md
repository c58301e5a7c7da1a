# The node's check, and the path from execution to the receipt

## Problem

Four executors can share a mistake, and nothing then stopped a minted unit. The node also hashed its own state's update only
after finality, which added 167 ms at 100,000/s on 320 machines. Both need the changed accounts' earlier contents, so they became one
step (V26), which runs on the commit thread while prevotes are in flight.

## Choices

| Option | Outcome |
|---|---|
| Check before the prevote | Not built: nothing would overlap the votes |
| Vote `failed` after any failed check, or restart the executor | Not built: many seeded bugs fail the check, so disputes would lose their wrong roots, and a restart imports the state for the same result |
| Never precommit the result, and vote `failed` once it has a prevote quorum | Kept |
| Write the receipts before finality | Not built: a block's record also holds its certificate |

The check stops `self-transfer-mint` by itself, which would hide a weakened quorum rule from `majority-collusion`. That scenario
now uses `deadline-units`, which conserves the supply.

A bulk's row omits the 8-byte words that equal the previous row's: 51 bytes for a transfer, or 43 with counted references. Rows with their
own signatures would shrink from 176 to about 139 bytes (computed). They stay plain, so that a batch has one encoding and old ones need no second decoder.

## Measured

Four validators on 16 cores **without AVX-512**, 40M accounts, Zipf traffic; 63c837c with 1 s blocks against 1fe81c2 with 200 ms blocks, rule
version 2, and raised window and lane limits. The revisions differ in much else, so no change's own gain was isolated. Every receipt was checked.

| Offered | Revision | Runs | p99 | µs per transfer |
|---|---|---|---|---|
| 300,000/s, 15 s | 63c837c | 3, alternating | 20.3 to 23.8 s | 21.7 to 24.6 |
| 300,000/s, 15 s | 1fe81c2 | 3, alternating | 20.6 to 22.2 s | 23.8 to 25.1 |
| 600,000/s in bulks of 1,000, 12 s | 1fe81c2 | 1 | 3.8 s | 6.6 |
| The same, with high glibc mmap and trim thresholds | 1fe81c2 | 1 | 5.9 s | 7.7 |
| 1,000,000/s in bulks, 12 s | 1fe81c2 | 1 | 17.2 s | 7.6 |
| 15,000/s, 100 ms blocks, default limits, 8 s | 1fe81c2 | 1 | 136 ms | 58.9 |

Signatures cost 16.5 µs on this processor, so it sustains neither revision at 300,000/s. The 6.6 µs in bulks are: executors 2.6, certified
state 1.5, API and mesh 1.0, pipes and receipt hashes 0.6, logs, indexes and the invariants 0.6, and the rest 0.4. Rule version 2 made the executors about 0.6 µs dearer.
A block in that run took 212 ms to execute, 100 ms to check and 47 ms from finality to durability. On one machine votes take no time, so the overlap hides little there.

**A wrong guess.** Zeroing new pages led the node's profile, but keeping freed memory left system time at 1.0 to 1.1 µs.

**Shared memory instead of pipes.** A two-process Python prototype moved 270 bytes per transfer on a busy machine, three times each: 0.20 to
0.25 µs of CPU through a pipe, and 0.16 µs through shared memory. The reader must copy either way, because the executor could change shared bytes
after their check. That is 1% of a transfer in a bulk, so the pipes stay.
