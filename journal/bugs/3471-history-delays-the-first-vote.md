# Bug 3471: fetching history delays an emptied validator's first vote

The run on 16 machines showed it: 4 cores, 40M accounts, 60,000 transfers/s and round trips of 20 to 80 ms. The first vote came after 44.5 s, against a target of 30 s.

| Phase (measured, one run) | Time | Beside it |
|---|--:|---|
| Copying and verifying the genesis state | 5.3 s | |
| Opening the download | 1.4 s | It read all 1.3 GB of local keys, to find that no chunk was complete |
| Downloading 2 GB | 17.6 s | 70 full blocks from height 29 on, their batches, and two checkpoints |
| Installing | 3.6 s | 1.6 s of it waited for the second checkpoint |
| Fetching the blocks after the checkpoint | 13 s | Their batches, and those of the gap |
| Until the vote | 3.7 s | |

**Cause.** The machine had 7 to 11% idle time, and the download was under two thirds of the bytes that it received. The rest could wait until after the vote.

**Fix.**

- Block requests pause for 1 s at each 2% of a download. An unconditional pause would let slow sources hold back a validator that blocks would serve sooner.
- In the first 30 s of a ledger, a validator backfills nothing while it is 3 heights behind. A limit for each lag instead could starve a distant node's backfill until its peers have pruned.
- A new download skips the chunks whose file is absent.

Measured once each on four shared cores of an overloaded machine, with four validators, 8M accounts and 20,000 transfers/s. The three changes were not measured separately.

| | Before | After |
|---|--:|--:|
| The node's CPU time until its first vote | 10.2 s | 6.7 s |
| Opening the download | 0.42 s | under 0.01 s |
| First vote | 8.6 s | 7.9 s |
| Ready | 12.8 s | 14.8 s |

**Cost.** A validator becomes ready later, because its backfill starts later. Beside a slow download, block sync loses up to 51 s.

**Not built.** Asking the peers before the genesis state is opened would save the first phase, which took 1.7 s in another run.

**Tests.** `test_bug_3471_*` in `crates/node/sync/tests/sync/backfill_progress.rs` and `crates/protocol/replica/src/block_sync/tests.rs`.
