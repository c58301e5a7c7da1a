# Restore: the archive store as a source of blocks

**Problem.** [Bug 1201](bugs/1201-restore-loses-archived-payment.md): restored validators resumed below blocks that their own store held. The guide even told operators to abandon
those blocks. A backup also needed a stopped node or a snapshot.

## Where the node waits

Options are by reading unless they have a measurement.

| Option | Result |
|---|---|
| Only a command, `node restore` | An operator who copies a directory back still loses the payment. Rejected as the only means |
| Replay the store before the replica starts | The simplest. But one replaced disk in a live network would replay up to six hours of blocks where a state sync takes seconds, and every restart would wait for the store |
| Hold the signer's requests in the node | Needs a second bounded queue, and the node does not know a remote signer's record |
| **Hold the recovery in the replica (C33)** | Block sync and state sync run meanwhile. The replica has the signer's `has_complete_record`, local or remote, and that flag stays false across restarts until the recovery ends |

Holding only the votes is not enough. If one validator with 7% has the only store, its statement completes the others' recovery, and they resume without it. So it also withholds
its statement (`smallest-archives` in the test).

A snapshot of a whole disk looks intact, so every start checks the store. Only an unreadable store separates the two cases: an intact record then proceeds, after at most 5 s.
The check continues until it has passed once, so a store that returns still stops a snapshot's branch, or replaces its replica.

An observer's later blocks are covered by its claim, not by a proof. A proof needs the peer to be connected at one instant of the node's choosing, whereas the claim is evaluated exactly
when the recovery would end. It applies only when too few responders are intact, where any validator can already delay the restore by its silence.

## How the blocks arrive

Peers come first, since they reach the current height. If they have nothing, the node ends its replica, and commits the store's blocks directly. `node restore` runs the same code.
The first version did so after any 3 s without progress, and failed the tests of bugs 895 and 1037: after key rotations a state sync starts only after 5 s, and it then refuses replayed blocks
of former keys below a gap. So the node now waits 30 s while it has no peer, or one that claims a later block.
To present the store as a peer would have needed a key, a claim and the sync protocol for something that has none of them.

A checkpoint of a later epoch could not be verified: the store had the transitions only inside blocks, and the next membership follows only from applying them. The uploader now stores
them as objects. A store of an earlier release lacks them until its next checkpoint, and is replayed block by block across an epoch.

The replay reads every writer's pack once, to find a second certified block. With `n` writers that is `n + 1` times the bytes (counted). It decodes one copy.

## Backups

| Option | Result |
|---|---|
| The node pauses pruning on an admin request | Needs a lease, and does not serve a stopped node |
| Hard links inside the data directory first | An interrupted run pins disk space on the validator |
| **Ordered passes without a lock** | Logs only grow and checkpoint files are immutable, so an ordered copy is a crash image. A pass in which the node deleted a needed file is repeated, and copies only the changes |

Each run writes a new directory that links the previous one's unchanged files. An update in place would leave no whole backup after an interruption.
A restore refuses any target with blocks, also earlier ones: they may be history that the backup lacks.

## Measured

On one 32-core machine under other load, with four validators, 100 ms blocks and 1,000 transfers/s, one run of each case of `disaster-recovery`:

| Case | Receipts kept | Receipts in no copy, settled again | From the loss to a new block |
|---|---|---|---|
| `archive-newest` | 6,195 | 381 | 2.6 s |
| `backup-newest` | 6,999 | 305 | 2.1 s |

## Open

- A store lacks up to the last 63 blocks. Uploading the open segment would shorten that, at one object per upload.
- Blocks that a checkpoint skips are not compared, so a fork among them is unnoticed, and the branch with the highest checkpoint is taken.
- A checkpoint above the store's last block restores the balances, but not the receipts between the two.
