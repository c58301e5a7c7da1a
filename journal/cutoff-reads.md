# Balances at a past height, without old trees

A member needs up to 600,000 of 40M balances at one past height, with none omitted. The node has only the current tree, and the state root
commits to no list or count per member.

| Option | Cost (extrapolated) | Result |
|---|---|---|
| The two entries around the height | Up to 1.2M receipt proofs. The node hashes each block that they touch | Chosen for one account |
| One multiproof at one height | About 290 MB, copied while no block can be applied | Rejected |
| Old trees | Memory for each retained height | Rejected |
| Segments of 32,768 records, each proved at its own height, and reverted by the receipts since the cut-off | 5.6 GB of receipts for each hour of age at 15,000/s | Chosen for a member |

An account's first entry after the cut-off gives its balance at the cut-off, whenever its segment was read. So a page needs no session, and can come
from any node. A release receipt lacks the hold's expiry, so past holds are listed without it.

Completeness needs every leaf (1.9 GB), or the count from the member's own books. A count per member in the state root would remove that download,
but is a rule change in all four executors.

## Measured

`benchmarks/cutoff.py`: 600,000 evenly spread accounts among 40M. Four nodes and all clients shared one 32-core machine with other work, at a
load average of 150 to 350, so the figures are noisy.

| | Every leaf | With the count | The node's unverified CSV | No reads |
|---|---|---|---|---|
| Idle chain | 5.6 s | 3.8 s | 2.5 s | |
| A cut-off 1.35M receipts old | 8.9 s | 4.3 s | 3.1 s | |
| Back to back, at 15,000 transfers/s | 6.6 to 14.5 s | 4.9 to 8.2 s | | |
| The transfers' p99 meanwhile, in ms | 1,642, 1,835, 1,459 | 1,348, 1,756, 1,428 | | 1,339, 1,410, 1,466 |
| Python SDK, idle chain, in an earlier run | 40.8 s | 15.0 s | | |

In that earlier run, reading every leaf under load took 19 and 22 s, with a p99 of 1,877 and 3,179 ms against 1,519 and 1,786 ms.

The guess was that one export thread would keep other clients' p99 within 10%. The medians show that with the count (1%), but not for every
leaf (16%). The thread has normal priority, because it takes the state's read lock, and a preempted holder would delay the next block.
