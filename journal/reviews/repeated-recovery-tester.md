# Recovery and payments after the fixes of bugs 1910 and 1980 to 1986

A model tester, who wrote none of the code, ran the programs of 89aa4e42 as separate processes: four validators on four cores of a loaded machine, with the default `restart_delay_ms`.
All results are measured. The probes without a find are not in the repository. No probe paid an order or a row twice.

## Finds

| Bug | What happened | Control |
|---|---|---|
| [2073](../bugs/2073-proposal-skips-the-latest-backup.md) | After a fork, a proposal omitted a payment of the latest backup in a directory of backups | That backup's own path |
| [2071](../bugs/2071-proposal-accepts-a-truncated-copy.md) | A proposal accepted a truncated plain copy without a line | The intact copy, and a node that runs on the truncated one |
| [2072](../bugs/2072-restart-undoes-membership-changes-silently.md) | A restart undid a suspension, a closed perimeter and a key rotation, and reported only `0 receipts` | The same transfers were rejected before the loss. A restored backup with the rotation kept it |
| [2070](../bugs/2070-status-reports-a-fault-during-the-restart-delay.md) | `status` reported too few votes during the restart's delay | The same nodes are live after the delay |

## Without a find

Each probe ran once.

| Probe | Result |
|---|---|
| A fork with payments on both branches and a membership change on one. `apply` has too few signatures. `propose`, `approve`, `apply` and `accept` are repeated. `accept` is early, and then forgotten. The 62% validator is killed during the delay | Each mistake was refused or changed nothing. The restart was final after 64 s. Every credit was exact |
| In that fork, an order dated 58 s ahead has a discarded cancel and a discarded replacement (1910). `transfer`, `cancel` and two `pay` runs are pending during the delay | Both orders expired, as did the pending ones with a correct clock. `pay` exited with 3, and the next run paid the open row once |
| `verify` after that restart (1986) | It refused the discarded receipt, with and without a node |
| A locked block loses every copy of its batch. `apply` goes to a stopped node | The chain resumed after 62 s, and the block's transfer expired |
| Every node loses all batches under about 30 transfers/s. Two manifests are applied 8 s apart, at different nodes | The proposal demanded `--discard` for the signers' heads. The later manifest won. All 191 resent orders expired, including the 91 that had discarded receipts |
| Total loss, with `node backup` before and after a key rotation, and after a member's registration. One node is restored from the later backup, and a restore is repeated | The chain resumed with the new key and both payments |
| The latest backup of a directory lacks `backup.json`, its blocks, or every file (1982) | `node restore` and `restart propose` both stop |
| `pay` on three machines, with corrections, cancels, retries, signals, deleted client state and a lifetime of 4 s. One listed node is dead. One replays answers, denies batch records or refuses falsely. The honest one drops requests | 467 runs of 29 files, of which 28 runs were killed. `pay_oracle.py` found no second payment and no false status |
| A retry or a correction is delayed at its first or second submission, also past its lifetime, while another machine runs `--cancel` through those nodes (1980) | 71 cases. No row was paid after any of the 63 cancels that reported `rejected`. The other 8 exited with 3 |

## Not tried

Archive stores (1981), local signers in a lost membership (1983), lost guard records (1984), the Python SDK's proofs (1985), remote signers, observers, pruned chains, and wrong clocks on validators.
A lying node and a restart were not combined.

## Noticed

- The recovery page says that a restart expires every order that was created before it is final. One that was signed during the delay, and dated 59 s ahead, settled. The fault model states that limit.
- A proposal that abandons a block that is only locked prints `KEPT as the base`, and does not mention that block.
- `restart apply` directly after a node's start treats the node as stopped, and exits with 0 without waiting. Its text says to repeat it.
- A repeated `restart accept` prints height 0, instead of the height of its first run.
