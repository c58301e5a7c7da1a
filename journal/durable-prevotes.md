# A prevote promises the data

## Problem

Only precommits waited for the batch log's sync. A prevote quorum could therefore outlive every copy of its block's batches, and every
proposer that knew the quorum proposed that block for ever. A check on real processes halted the chain with one 4% validator, in two ways:
it alone locked its own block, power failed everywhere, and then it lost its batch log or stayed down after a second power loss. Recovery
spread the damage, because a restarted signer adopted any known prevote quorum as its lock.

Received proposals were only in memory. A double proposal went unrecorded if the only witness of the second was cut off and then restarted.

## Decision

- Every prevote that names a block, `failed` too, waits for the sync (C9). The sync starts together with the execution.
- A recovering signer adopts a lock only if a responder holds one above its own (G9).
- A validator syncs each received proposal, and resends a lost one until a supermajority has compared it (C21).

## Cost

Simulated with the `latency` example: 20 validators, 15,000 transfers/s for 20 s, seeds 0 to 2. The seed and `max_sync_ms` were set in a
copy of the example. Each cell is the range over the seeds, in ms. No vote waits for the proposals' sync, so this is the cost of C9.

| Block interval | One sync | p50 before | p50 after | p99 before | p99 after |
|--:|--:|--:|--:|--:|--:|
| 100 | 1 to 5 | 175-176 | 176 | 249-251 | 251 |
| 100 | 1 to 20 | 225-228 | 234-235 | 320-328 | 332-335 |
| 1,000 | 1 to 5 | 651 | 651-652 | 1,146-1,147 | 1,145-1,148 |
| 1,000 | 1 to 20 | 689-692 | 690-691 | 1,186-1,190 | 1,185-1,189 |

Measured: 4 validators on one virtual disk, 100 ms blocks, 5,000 unique transfers/s for 12 s. The variants ran alternately. Other work
shared the 32 cores, and the load average fell from 53 to 16 during the runs. Each cell is p50; p99 in ms.

| Variant | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| Before | 94; 164 | 70; 122 | 71; 122 |
| Durable prevotes | 80; 144 | 76; 208 | 70; 122 |
| Those and stored proposals | 76; 136 | 70; 121 | 72; 125 |

The noise of these runs exceeds any difference. The wait costs only what a sync takes longer than the execution: at most 2 ms with a fast
disk, and about 9 ms with a slow disk and short blocks (simulated). Syncing batches as they arrive could hide that too. It was not tried.

## Where proposals are stored

Only the last option was built. The others were rejected by reasoning.

| Option | Syncs | Why not |
|---|---|---|
| In the signing record, with the prevote | Shared | A proposer that withholds its batches delays the prevote by 1.5 s or more. A late proposal, or a recovering validator, has no prevote. The signer would store data that its rules do not need |
| As records of the batch log | Shared, unless the block is empty | An idle node would append, and scan at each start, 864,000 records per day of short blocks. Lost proposals would have to be copied forward before their segment is pruned |
| Only if it is not final after a delay | Shared with the block log | A power loss within the delay loses it |
| Two record files, on their own thread | One more per block, beside the others | Chosen. It overwrites one page per block: 3.5 GB per day with 100 ms blocks (calculated) |

`lost-proposals` is apart from `proposals` because it can reach 146 KB, and changes only after a failed round.

## Wrong guesses

- **Resending until a third of the stake has the proposal.** That ensures one honest holder, but not a comparison: if both proposals of a
  slot lose, each can stop at its own third. Two supermajorities share an honest validator.
- **Always proposing the disputed block,** now that its prevoters have synced it. A restore of many disks would then halt the chain on a block
  that cannot be final. A proposer without the batches keeps to it for 8 round changes, of which a restart uses up to 3.
- **The first `lost-batches` scenario passed without the fix.** It cut each validator's power at its precommit request, which had always
  waited for the sync. It now does so after the prevote. Without C9, `lost-log` and `second-power-loss` then finalize nothing in 60 s.

## What remains

If the disks of all honest prevoters are lost, the locked block may be final, and only the operators can abandon it. `lost-batches --case every-copy`
runs the runbook's steps. They delete the stored proposals too: rounds start again at 0, and an old proposal would accuse its honest proposer.

## The scenarios on d329190

The scenarios and their interceptors were applied unchanged to d329190's source, and each case ran three times (measured).

| Case | On d329190 |
|---|---|
| `lost-batches --case lost-log` | No block in 60 s, twice. The third run did not inject the fault |
| `lost-batches --case second-power-loss` | No block in 60 s, three times |
| `isolated-witness` | No evidence in 30 s and over 100 blocks, three times |

In that third run, the triggering proposal came in a round that some validators had closed at their restart, so it had no quorum. The scenario now repeats its injection in that case.
