# The spare is an observer

## Problem

A standby had only the validator key, through the signer. Without the signer it had no peers, so it had no blocks, addresses or swaps when it took over, and what it held was lost to the others.
Each fix added a channel through the signer: addresses, a header, swaps, and a guess at which node was better connected. Thirteen open bugs had that cause.

## Decision

A node without the signer uses its client key in the mesh, and is an observer. The signer serves one stored client key, and `qledger signer assign` changes it (G14 to G16).

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| The spare's mesh key | The client key that it already has | A third key, with a setting of its own |
| Where the command runs | At the spare, which knows its height and programs, and can already authenticate to the signer | At the signer, which would need an admin socket, and reports from every spare |
| A change of role | New sessions and a new replica on the open ledger | Restarting the process loses the intake. Reopening the ledger replays blocks. Changing the key inside the replica touches every component |
| A paused primary's sessions | The hello has the assignment's number, and a higher one replaces the session | The peers' silence timeout of 3 s, which is the whole budget |
| Unconfirmed swaps | None: a swap takes effect once the signer has synced it | Merging two nodes' swaps, which took five special cases in SW7 |
| Built-in programs | Not compared | Their hash is the node's, so no pair could upgrade in turn |
| Addresses | The registered one, which the operator moves | Reported addresses let a peer direct a node's connections (bug 1084) |

## Measured

Four validators on one overloaded machine (load average over 100), 200 ms blocks, 100,000 accounts, 5,000 transfers/s, and the node built at opt-level 1. The validator with 62% of the stake failed over six times in one run.
The longest times between blocks were 0.21, 0.21, 0.99, 0.52 and 0.47 s, and 0.55 s after a kill of the assigned node, with the command run at once. The timer adds its 5 s and up to 1 s. The standby was not measured.

## The import

At first an observer ran no executor, so a promoted spare imported the state while the chain waited. Small states hid that.
`qledger-chaos run maintenance` measured the longest time between one-second blocks, at 1,000 transfers/s and a load average over 100. One validator had 62% of the stake. Each figure is one run.

| Accounts | Import after the promotion | Import beforehand (chosen) |
|---|--:|--:|
| 10,000, failovers | 1.03 s | |
| 10M, failovers | 1.07 s | |
| 40M, failovers | 3.25 s, of which the import took 2.8 s | 1.05 s |
| 40M, rotations | not run | 1.14 s |

The node now keeps one worker following the commits, and gives it to the replica that starts the same executor. A node with a staged key does so too, and signs its readiness after the import.
Running executors in an observer's replica was rejected by reasoning: a change of role replaces the replica, so the worker must outlive it anyway.

## Cost

A spare needs the memory of one executor. Its cross-checks, the target of an unrecorded swap, and a node that has just been demoted still import after the change of role.
Other operators must list two more keys for each pair.
