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
