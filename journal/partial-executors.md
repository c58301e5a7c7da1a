# One copy of the accounts: executors with partial states

**Problem.** The node and each executor held 57 bytes per account: 68 GB at 400M accounts with two executors, against a budget of 28 GiB. Each import also wrote and hashed a file of the whole state,
which is 19 GB there.

## Options

The losers were not built, and their figures are calculated.

| Option | Bytes per account and executor | Why not |
|---|--:|---|
| Executors map the node's checkpoint, with private overlays and trees | 8, and the overlay | A checkpoint is thousands of pieces that change every few seconds, so the sandbox and all four executors would have to follow its format. Uniform load adds 10 MB/s to each overlay |
| They map a live copy that the node updates | 8 | A lagging cross-check reads leaves from a later height. The node would have to wait for it, or keep versions |
| Shared keys, private balances | 18 | 14 GB for two executors |
| No state for accounts at all, with whole Merkle paths | 0 | Each block hashes every inner node twice, and a leaf's proof doubles in size |
| **Branch roots of 64 accounts, and a witness per block** | 1 | Chosen. The node's storage and the sandbox are unchanged, and an executor verifies all that it reads |

A witness is of the block's parent, not of the last final state. So an executor keeps no account between blocks, and only the node needs a stack of changes to execute on a pending block.

**Catching up.** The node has branch roots only for its current state. A queue of each block's roots would need a limit, and a slow import could exceed it for ever. Instead each branch has the height of its last change,
and a lagging executor goes straight to the current state. Window additions follow in several requests, of which only the last root is compared.

**Full states stay** for rule versions 1 to 3, `audit` and `dispute`. An audit thus still hashes every byte without the node's help.

**What is no longer independent.** No root covers the members' opened counts, so an executor takes them from the node at an import. They decide only a quota, and a validator that did not import would disagree.

## Measurements

One executor alone with 40M accounts, on a loaded machine. CPU µs per transfer, full and partial; each executor's journal has the runs and its own optimizations.

| Block | `flat` | `sharded` | `paged` | `tree` |
|---|---|---|---|---|
| Zipf, 2,500 | 2.3, 2.6 | 2.2, 2.5 | 2.2, 2.5 | 3.0, 2.7 |
| Zipf, 100,000 | 1.1, 1.2 | 1.1, 1.3 | 1.2, 1.4 | 1.2, 1.3 |
| Uniform, 100,000 | 1.7, 2.4 | 1.8, 2.3 | 2.1, 2.7 | 2.3, 2.5 |

An account takes 1.0 to 1.05 bytes instead of 57, and the import of 400M takes 0.3 to 1.6 CPU seconds. The window now dominates an import: 134M hashes took `sharded` 26 CPU seconds.

Four validators settled 100,000 transfers/s over 400M accounts for 330 s, each executor in 1.2 GiB ([earlier-figures.md](earlier-figures.md#400-million-accounts)). A block of about 34,000 took 10 ms for its witness,
47 to 63 for its execution with that witness, and 27 for the node's check.

**The cost** is the witness: 485 bytes for each leaf that a block names, which the node gathers once and writes to each executor.

**A wrong guess.** The first specification sent all 4,096 opened counts with every `apply` because that seemed negligible. It is for the node, but it made the vectors exceed their size limit, and several failure cases are left to the differential runner.
