# Restart manifests

**Problem.** Three local mechanisms abandoned blocks: `resolved_fork_height` with `trusted_header`, `node abandon-block`, and `node rejoin` on a whole quorum.
None left a signed trace, so each node guessed from peers, heights and clocks which branch was kept. Every repair of a guess caused another bug (418, 943, 963, 1030, 1081, 1152, 1173).

**Decision.** The operators sign one manifest, and every consensus message signs its incarnation ([spec/forks.md](../spec/forks.md)).
The manifest is the first operation of the block after its base, so a restart is a membership transition. Sync, the archive, audits and clients verify it on the path that they had.

| Option | Why not |
|---|---|
| A separate chain of manifests, each linked to the previous one | Every verifier would need a second log. After a total loss nobody may have the previous link |
| A counter as the incarnation | If every node has lost incarnation 1, it would be signed twice. The Unix time is above it |
| A new chain id | It voids the signed transactions and receipts of the kept branch |
| Approval by two thirds of the stake | The 62% implementation and 5% of Byzantine stake could revert blocks. The cost of the quorum rule is that about 5% of absent operators can block a restart |
| Approval under the base's membership | Retired keys could name an old base |
| A manifest completes every signing record | A record that is lost again, and given the same manifest, would sign its slots twice. So the manifest names the ids of the records that exist (G13) |
| Adopt any approved manifest | One that was signed during a halt, and not needed, could revert all later blocks. So it must cover the head, or have a final first block (F8) |
| Let a restored quorum resume once all validators answer | That was a restart without a signature, and hid the loss of a final block (F10). The cost: copying a quorum's disks needs a manifest |

**Kept.** `node rejoin` for validators that cannot form a quorum. The files `trusted-header`, `trusted-header-wait`, `history-conflict` and `history-mismatch` guard against former keys, and a manifest clears the last two.

**Not solved.** Operators with two thirds of the stake can still change the membership while the chain runs, and then approve a manifest alone. That change is on the chain for all to see.

**Measured.** The model check explores 13.1 million states of the production signer in five configurations, in 128 s on a loaded machine, with no violation.
It finds each of the five `restart-*` defects within 64,000 states.

## Later failures

The model check covers the signer alone. All of these lay outside it, in what a node, a client or a command concluded from a manifest.

| Bug | Wrong assumption | Decision |
|---|---|---|
| [1360](bugs/1360-discarded-record-pays-row-again.md) | A payment file's batch record outlives its rows | See its file |
| [1361](bugs/1361-manifest-reverts-later-blocks.md) | A head below a named one is its ancestor | The manifest names the head itself |
| [1362](bugs/1362-accept-names-too-high-void-height.md) | Every discarded branch is in the manifest | A kept height for each named block, and 0 otherwise |
| [1363](bugs/1363-repeated-proposal-empties-payment-list.md) | The list of receipts can be generated again | An approved manifest's list is never replaced |
| [1364](bugs/1364-restore-selects-discarded-backup.md) | The highest backup is the newest | Incarnations order backups before heights |
| [1380](bugs/1380-manifest-omits-signing-records.md) | A record that reports no id is complete, and stays so | Every record has an id |
| [1400](bugs/1400-forked-node-exits-at-store-conflict.md) | A node may exit at a conflict in its archive store | A `forked` node stays up |

**Which heads a manifest covers** (compared by reasoning).

| Option | Result |
|---|---|
| Any head below a named one | Bug 1361 |
| The same, unless the node stores a named head below its own (0024fc50) | It fails after pruning, and on a branch without a named head |
| Look the named heads up in the node's accumulator | It survives pruning, but only shows that a head is too new. It cannot show that a lower head is an ancestor |
| Ask a peer for a proof from the named head's accumulator | A stopped node has no peer, a discarded branch's holders delete its leaves on adoption, and chains before rule version 4 have no accumulator |
| Adopt any lower head, and decide when a block must be discarded | Nothing is lost, but a stale manifest halts a running branch |
| **Sign the leaves of all collected heads, and of 32 ancestors of the base and of each discarded head** | Chosen. One lookup, at 40 bytes for each block. An unlisted node that is further behind syncs first, or waits for the first block |

**Record ids.** Waiting for the ids of incomplete records would not have sufficed, because G11 can make a record incomplete after the proposal. So each record keeps one id for life.
The cost: a block-device snapshot from before a manifest has a named id, also if G11 exposes it before it adopts that manifest again. Such a snapshot was already taken as complete if it adopted first.

**Unlisted nodes.** A printed line did not protect an observer's later blocks (bug 1153). A connected node that is not listed now stops `restart propose`, because it can be read.
An absent one is only named: every loss of a machine has one, and a required option would be added by habit.
