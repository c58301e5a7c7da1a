# Clients that cannot be led backward

The rules are in `spec/client.md`. All figures are measured on one 32-core machine that other work kept at a load average of 10 to 30.

## The problem

At 63c837c each client process started from the genesis and believed the first node that gave a valid certificate. A partitioned
node showed an older balance than the previous command had. Former validator keys could report a settlement. Two refusals, or one
HTTP 401, counted as a failure of a payment that had settled. Failover was sequential, with a 10 s timeout for each node, and only
the benchmark had anything better.

## Stored head

| Option | Result |
|---|---|
| Store only the height | No protection from former keys, and no certificate to keep in a conflict |
| SQLite | A C dependency in the Rust client, for one record |
| Detect other processes' writes with `stat` | Inode numbers are reused and timestamps are coarse |
| **One file, replaced under `flock`, whose first line is a summary** | 16 µs per call in Python, and one write per block |

Stored transitions are checked by hash only. Verifying their signatures again would cost one certificate per swap in every command.

## Former keys

The first guess was that following transitions from the stored header suffices. It does not. Former keys can forge a block
*inside their own epoch*, and a second network that starts from the genesis does that without trying: its block 2 holds the new
transfer and has a valid certificate of epoch 0. So a certificate counts only while under a third of its epoch's stake has replaced
keys. Swaps change no key, so they retire nothing.

For a retired epoch the sound proof is the hash chain, at one request per block. That is impossible for a receipt of last year,
because headers commit to no accumulator of earlier headers. The chain is used for 2,048 blocks, and two witnesses beyond. A
receipt of a submission must lie in the transaction's lifetime, so witnesses never decide a new payment of 1,024 heights.

A block hash does not commit to the block's own result: only its certificate and its child do. Every comparison therefore
covers both the hash and the result.

A conflict ends the client, but not later processes. A marker on disk would let one listed node with former keys disable a
member until somebody deletes a file. The first survey discards a header that a transition then excludes, without a conflict;
otherwise the outcome would depend on which node answered first.

## Complete streams

Entry counts reveal a missing settled receipt, and an account proof for each block would reveal the newest. Neither reveals a
rejection, which changes no state. Comparing two nodes' streams proves nothing. So the client downloads each list: 1.6 MB/s at
15,000 transfers per second (calculated). That also removed the SDK's parser of server-sent events.

## Hedging

A submission normally waits up to a block, so hedging by delay alone finds a paused node after 1.5 s, and needs 2.7 s in all
(calculated). The benchmark's status probe finds it within 0.95 s, so the probe moved into the client.

The benchmark's block follower and reads now call the client. Its submissions keep their per-node queues, because a task with
an open request for each batch does not survive a long halt. The client's `NodeSet` decides availability, lateness and the
budget. The old budget was 16,384 rows per block, which could double the load at 15,000/s; the new one is a tenth plus 4,096/s.

First listed node of 8 paused, one-second blocks:

| Client | Before | After |
|---|---|---|
| `qledger transfer`, empty state, 9 runs | 11-15 s (reported, not repeated) | 0.42-1.41 s |
| `qledger transfer`, node remembered, 9 runs | the same | 0.29-1.05 s |
| SDK, node paused between signing and sending | 10.9 s (1 run) | 1.07-1.89 s (6 runs) |

The worst case for a node that stops with a request open is 0.95 s plus one block and its finality, about 2.1 s (calculated).

`bench` at 400,000/s for 6 s against the same node build, 4 validators, 1M accounts, data in memory, alternating. Every run settled all 2.4M transfers.

| Benchmark | p99 | Rows resent |
|---|---|---|
| 63c837c | 2.44, 1.39, 1.55 s | 70,871, 0, 0 |
| Shared policy | 1.82, 1.44, 1.91 s | 0, 0, 0 |

## The cost of asking two nodes in Python

Median of a sequential `get_account` on loopback:

| Variant | Any core | Pinned to one core |
|---|---|---|
| One node, no thread (before) | 0.9-1.3 ms | 0.7 ms |
| Two nodes, a new thread each, one connection pool | 6.1-6.9 ms | 1.5-2.2 ms |
| **Reused threads, one pool for each node** | 5.0-5.5 ms | 1.1-1.5 ms |

Separate pools alone showed no gain above the noise. Pinning removes most of the cost, which points to handing the interpreter
lock between cores. An event loop in the calling thread would avoid that, and was not tried.

## Hedging by measured latency

The figures from here on are single runs at a load average of 80 to 230, so only large differences, counts and CPU time mean anything.
With 100 ms blocks, the fixed delays of 750 ms and more were three receipts long.

| Option | Result |
|---|---|
| 1.5 times the 90th percentile of the last 128 requests (the SDK at 62342e2) | Replaced, not measured. One slow block delays more than a tenth of those requests, and so raises the delay when a fault begins |
| A shorter stall timeout | Not built. Copies for an unavailable node have no budget, so an overload would send each request to every node |
| A probe is slow relative to the fastest node | Not built. Every node of another region would be slow, and `bench` would stop using its entry nodes |
| 60 s of penalty for one lost race (the SDK at 62342e2) | Replaced, not measured. After a slow block both copies return together, and chance then selects another region for a minute |
| **The median of period maxima, probes against the node's own round trip, and a penalty that doubles** | Below |

`bench --unique` at 5,000/s with 100 ms blocks and 4 validators. The nearest node is paused, and the others are behind proxies that add 80 ms. Measured:

| `bench` of | p99 per 2 s, in ms. The pause starts in the third window |
|---|---|
| d329190 | 240, 258, 2,283, 1,488, 331, 242 |
| This policy | 215, 218, 377, 355, 210, 209 |

The worst window's p99 in `client-failover --short` at 500/s, in ms. Measured:

| Block interval | Without the fault | Paused | Throttled | Killed | Next proposer paused | Rolling restart |
|---|---|---|---|---|---|---|
| 100 ms | 145-195 | 269 | 256 | 169 | 271 | 176 |
| 1 s, the worse of two runs | 1,111-1,696 | 1,166 | 1,469 | 1,242 | 1,260 | 1,972 |

Shorter delays would send more copies during a halt, so a node that reports no recent block gets almost none (K11).

## One payment per call

At first every call had its own submission, header download, proof request, head file read and signing thread. Measured with `bench --single` at 15,000/s:

| Step | CPU per payment, with the benchmark's checks |
|---|---|
| Shared submissions | 168 µs, at 4,745/s |
| Proofs in the answer, and one shared search for the height of a creation time | 173 µs, at 9,050/s |
| The head file is read per batch, and a key in memory signs on the caller's thread | 55-73 µs |

`bench --unique` costs 19-21 µs. At a load average of 180, `--single` fell seconds behind. At 80 to 95, alternating runs of 8 s with 100 ms
blocks had a p99 of 165 and 162 ms for `--single`, and 170 ms for `--unique`.

- The first guess was that shared submissions suffice. But on a chain younger than 60 s, every call searched for the height of its creation time.
- Calls were at first not signed as one bulk, because a node refuses a bulk whole. [They now are](client-bulks.md).
- A block's receipt list grows with other members' traffic. A multiproof holds only the caller's receipts, at 104 bytes each, and the siblings around them.
- A call still waits until the head is durable, in one write per block that all calls share. Returning earlier would let a read after a power loss go below a receipt.

## The benchmark's memory

Rows are checked, counted and freed once the followed blocks cover their results. Latencies are counted per microsecond value, so the percentiles
stay exact. A retry can name any earlier row, so a schedule with retries keeps them all.
