# Review of blocked lanes, late declarations and prevotes of replaced keys

Model-written, by an instance that did not write the changes. It covers 5449de2 and f908bfe, which emptied a blocked lane.
[The simulation journal](../simulation.md) says why a reserve replaced that.

Read: both diffs, `mempool`, the replica's dissemination, candidates, finality and inbound code, the simulator's P5 check, and the
code that runs the effects: the node's session, ingress and batch sender, the executor worker, the batch log and the commit thread.

## Findings

Findings 1 to 4 were reproduced with one replica and scripted peers.

| # | Finding | Done |
|---|---|---|
| 1 | A peer can name a zero hash as a lane head, parent or cut tip. The fetch then sent it as a request by sequence number, every holder answered with batches that were already held, and the first one started the next request. One status message caused 100 requests in 100 exchanges, with no timeout between them | Fixed, with two tests: never request a missing zero hash, and answer such a request only for the own lane. The second part protects 0.1.0 nodes |
| 2 | A validator that resends an honest owner's abandoned batches after each drop keeps that lane stuck: still so after 200 heights | Fixed: a reserve for the owner replaced the deletion |
| 3 | An owner can have its quota of unlinked batches stored again every 16 heights, instead of every 1,024 or more. By reading, forks already allowed that at every height. Only retention frees the space | The deletion is gone. The fault model and the storage specification state the rest |
| 4 | A refused batch starts no fetch, so a lane can be emptied with none in progress. The next fetch is then newest first, and a long gap takes another 16 heights | Fixed: a refusal starts a fetch |
| 5 | Comments said that a dropped batch is never finalized, and that only a forked lane resubmits | Corrected |

## No defect found

- **Locks and finalized blocks.** A lane is emptied for being blocked only 16 heights after its tip last moved, and at most 4 blocks wait for the
  disk. So no queued commit, manifest or sync response names a dropped batch.
- **Executors.** The commit reaches a worker before the drop, and a worker ignores a failed load for a finalized height.
- **A batch that is stored again** gets a new ordinal and location, and is synced before a precommit. A new storage test restarts with and
  without the unsynced deletion, and finalizes the batch.
- **The moved fetch code** keeps its exemptions, timeouts and order of peers. Its arithmetic cannot overflow on a peer's sequence numbers.
- **Mixed versions.** A 0.1.0 owner ignores the request by sequence number, and the holder continues by hash, as before.
- **The P5 check** only lost a condition, so it is stricter. The node passes a non-validator's votes to the replica, at a limited rate.
- **Late declarations** are verified with the current membership. The control message rate bounds that work.

## Second review: the reserve

Model-written, by an instance that did not write the changes. It covers d94f49b to b3ec6c7.

Read: that diff of `mempool`, `replica`, `types`, `cli` and the documents, the replica's work budget, and the node's ingress, batch sender and
verification queue. Findings 6 to 11 were reproduced with scripted peers, and each has a test that failed before its fix.

| # | Finding | Done |
|---|---|---|
| 6 | Each refused batch of an ascending reply replaced the fetch's target, so the fetch ended after 32 batches until the owner announced its head or sealed again. `gap_beyond_the_quota_is_fetched_oldest_first` failed on b3ec6c7 | Fixed: an ascending reply leaves the target alone |
| 7 | Any validator could lower that target by relaying a refused batch, so that each fetch ended after one batch | Fixed: a refused batch sets the target only if its owner sent it |
| 8 | An owner could switch the preferred branch with held batches in an ascending reply. Each switch walks up to 32,768 batches, and cost no work units | Fixed: a held, detached batch is charged like one with a detached parent |
| 9 | An owner could answer ascending requests with held batches. Each answer started the next request at once, with a walk of up to 65,536 detached batches that no budget covers | Fixed: the next request for a gap waits 1 ms per 1,024 detached batches |
| 10 | A reply that ended with a held batch was requested again at once, although the rest was refused. With finding 6 fixed, two honest nodes repeated it without a pause | Fixed: an ascending reply must be linked to its end, and a descending one must have no refusal |
| 11 | A renewal forgave the reserve's excess. In a lane that advances, and so escapes C30, the excess grew at every renewal, beyond the 128 batches that the simulation journal states | Fixed: the renewed batch stays charged |
| 12 | C29 said that an unanswered request is followed by one by hash. Another refusal makes it ascend again | Corrected |
| 13 | By reading: if the owner is disconnected or its reply is lost, and it then seals nothing, the fetch asks each other validator before the owner again, up to 6.4 s apart. If none holds the batch, that takes up to 34 minutes at 320 validators (calculated) | Fixed after the review: every fourth request goes to the owner |

No defect found:

- **Order of delivery.** The batch sender and the verification queue keep one peer's order. A relayed copy displaces the owner's only until it is first verified.
- **Arithmetic** on a peer's sequence numbers and counts cannot overflow.
- **The normal path** gains one lookup of a fetch and one header hash per batch.
- **Mixed versions.** A 0.1.0 owner ignores an ascending request. The holder repeats it only while the quota refuses batches.
- **The CSV refusals** match the member guide, and index no field beyond the header.
