# Split state, automatic bulks and the commit path: a new tester's check

A model tester, who wrote none of the code, ran the node of af756d61 and both client libraries as separate processes, in private network and PID namespaces. There were four validators with 100 ms blocks, at a load average of 110 to 220.
The first runs used a build that also had unfinished changes of the gateway. All figures are measured. The probes without a find are not in the repository.

## Finds

| Bug | What happened | Control |
|---|---|---|
| [1781](../bugs/1781-kept-payment-is-listed-as-discarded.md) | After a fork of pruning nodes, `restart propose` listed a kept payment as discarded | No pruning |
| [1780](../bugs/1780-key-failure-stops-a-batch.md) | A key's failure made other keys' settled payments unknown in the Python SDK | A working key, or no refused row |

Both are fixed. Two smaller defects remain:

- `restart propose --source` refuses the `--output` directory of `node backup`, which `node restore --backup` accepts. Its error calls the file `format` missing or damaged. Name one backup inside it.
- A node that has consumed its genesis file and then needs a state sync logs an error about that file.

## Tried without a find

The large state had 1.5M accounts, so it was split. An order's outcomes were compared with each other and with a final resend, and the settled amounts with the recipient's balance.

| Area | Probe | Result |
|---|---|---|
| Large state | Two runs of 200 and 150 s at 1,500 transfers/s, with three pruning nodes and a checkpoint every 16 blocks. Kills of one or all nodes, also during a state sync that shares keys; emptied disks; live backups and restores; a file deleted or zeroed | 12,103 orders without a conflict, and equal balances at all nodes |
| One lost file | Each part, manifest and head of two pruning nodes was deleted or overwritten, and the node started without peers or a genesis file. One had a consumed genesis, and the other a synced state with incomplete groups | The same height and root in all 215 cases |
| Full disk | A tmpfs with 0, 0.3 and 2 MB free, and a start while it was full | It stopped at a block, a part and a batch, and voted again once there was space |
| Data of c2c08686 | That release wrote a large state, whose base file was then deleted on two nodes. A third was emptied. Then rule version 4, and a kill of all | 1,502 sampled balances were unchanged at each node, and the audit passed |
| Every disk lost | Large state, restores from a store and from two backups, and the recovery guide | The archived payment was settled, the later one expired, and the store's audit passed |
| Fork | Large state, consumed genesis files and pruning. Each branch was kept once | All four voted again with the right balance |
| Bulks in overload | Two runs of 80 s with `backlog_limit = 3000`, a lifetime of 6 s, 6,000 transfers/s, and paused or killed nodes. Shared keys, a blocking key, timeouts from 0.4 s, dropped futures, cancels, repeats, and rows of foreign or unknown accounts | 37,985 Python and 28,317 Rust orders without a conflict, `Refused` or `Mismatch`, and exact balances. One node refused 51,051 transactions and 1,149 copies |
| Receipt before the sync | One node's syncs of its block log took 5 s | In 3 of 3 trials its submission, lookup and balance showed the payment only after 5 s. Other nodes took under 0.5 s |
| Wrong outputs | The largest implementation minted in a self-transfer, or allowed an overdraft | The node's check refused both results, and no balance changed |

## Not tried

- The gateway. The fixes of bugs 1581 and 1601 were only read.
- Power loss with the split layout: a kill keeps unsynced writes. Kills had random times, so none is known to have hit an index merge.
- Groups of 32 parts, which need 17M accounts. Members' tokens. The exact scenarios of bugs 1510 to 1512 and 1580.
