# Exactly-once payments and recovery: a new tester's check

A model tester, who wrote none of the code, ran the programs of 61fe9b97 as separate processes, with four validators on a loaded machine. The probes without a find are not in the repository.

## Finds

| Bug | What happened | Control |
|---|---|---|
| [1510](../bugs/1510-proposal-ignores-an-unread-store.md) | A manifest silently dropped an archived payment, in each of three variants | The payment is kept once the node has replayed its store |
| [1511](../bugs/1511-discarded-branch-hides-a-store.md) | `--source` missed every block since an earlier restart | A shorter discarded branch |
| [1512](../bugs/1512-replaced-order-is-paid-again-after-a-fork.md) | The members' steps paid a debt twice after a fork | The order does not expire on the discarded branch |

All three are fixed. The two tests that restart a forked node beside a store with the other branch now give `--omit` for it, through `propose_manifest`. Their assertions are unchanged, and nobody else has checked that.

## Without a find

| Probe | Runs | Result |
|---|---|---|
| `pay` of 20,000 rows from three senders runs through a total loss, a loss of the blocks that the signers have seen, and a fork with either branch kept. The backup precedes the batch, or has a part of it. In a fork, another machine pays the file on the second branch. `restart accept` runs beside the old `pay`, and two more machines start. `apply`, `accept` and then the whole procedure are repeated | 8 | Each of 20 recipients has its exact credit. The old `pay` stops with status 3 if its head is discarded, and finishes otherwise |
| A file is paid, discarded, paid again and pruned to a store that has both branches. A third machine runs it | 1 | Exact credits |
| Two machines run, kill, correct, retry and cancel five batches of 600 rows, and lose their state. Four payers use `transfer` with kills, and the Python SDK with cancels, and replace an order after status 1. They list a dead node, an honest one, and one that replays other genuine answers or drops them. The lifetime is 4 s, with two halts of 8 s, a crash of all nodes and a restart manifest | 2, with 666 settled and 185 replaced orders | Exact credits |
| `--source` with a missing or empty directory, a node's directory, or the parent of the backups | 1 each | Refused. An empty store was accepted without a line, which the fix of 1510 adds |

Read without a find: the attempts of `pay` against F13, both clients' import of an accepted head, and the outcome functions.

## Not tried

The Rust library except through the commands, the gateway, groups and holds, an upgrade, a remote signer, the loss of a locked block's batches alone, 1M rows, and any rate or halt at full scale.

## Noticed

- With heads that only signers have seen, `restart propose` says that the base has "3 blocks that only its branch has", although there is no fork.
- `--source` refuses the directory that `node restore --backup` takes, and its error advises an empty directory, which it refuses too.
- By the code, an uploader that dies between a fork's transition and the next checkpoint leaves a store whose replay stops at the common ancestor, with an error (see 1511).
