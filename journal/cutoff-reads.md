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

## Reading only the member's receipts

The node's export first decoded every receipt after the cut-off. Once receipts were [derived from batches](compact-history.md), that read each batch
in small pieces and hashed each transaction, and the 240 serial exports of `clearing-day` no longer kept up with 15,000/s.

| Option | Result |
|---|---|
| Share one reversal among the exports of a cut-off | Rejected: up to 1 GB for each cut-off (computed), and no gain for a statement or for a member's own node |
| Find each account's entries in the index | Rejected: a page of a run has no height bounds, so a large member decodes the whole run for each step. Joins and holds need new postings |
| **Select by the block's account changes** | Chosen. Their attributes name the member, and are in the block's own record |

A block that changed no account of the member needs no batch. In the others, only the member's receipts are hashed, and each batch takes one read.
The changes also say which accounts were the member's in that block, so a statement or stream needs no opening snapshot.

Measured CPU of the node in µs per receipt of the period, with 2M accounts and 600,000 receipts in 100 ms blocks. Each is the mean of five exports in one run,
at a load average of 120 to 310. A snapshot's figure includes the scan of the state, which is about 0.14 to 0.2.

| Export | d329190 | 604e341 | Selected | And an inlined varint decoder, and reused buffers |
|---|---|---|---|---|
| Balances, 33,334 accounts | 0.24 | 0.86 | 0.43 | 0.39 |
| Statement, 33,334 accounts | 0.36 | 1.67 | 0.35 | 0.29 |
| Balances, no account | 0.14 | 0.79 | 0.13 | 0.13 |
| Statement, no account | 0.16 | 1.41 | 0.02 | 0.03 |

The cut-off of `clearing-day --seed 730112 --block-interval-ms 50 --rate 15000` took 10.5 s, against 25 s in d329190. A member with an entry in every block still pays
0.22 µs per receipt for a snapshot, where d329190 paid 0.10: only a transaction says whose receipt it is, so every batch of the block is decoded.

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
