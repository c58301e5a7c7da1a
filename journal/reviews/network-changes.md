# Review of the changes to the mesh, the node, the API, the clients and the commands

A model that did not write them read the changes since `6e1817d` in `crates/{network,execution,node,api,client,cli}` and
`sdk/python`, looking for honest use that the new limits and checks refuse. It did not read the files into which the load
generator's dispatcher was split, and read only part of `swap`. It found no deadlock, leaked permit or wire change.

| Finding | Outcome |
|---|---|
| N13 let honest peers close each other's transfers without end | Fixed; see below |
| `/health/live` and `/health/ready` need no token, and returned a fatal error's text, which can name a local path | They return a fixed message. The log has the cause |
| `eight_requests_run_in_parallel_and_reuse_their_connections` now has a validator as its client | As strict: the assertions are the same, and the server's eight permits no longer hide a missing client limit. The observer's case has a new test |
| Six test suites each had a polling loop | `testing/support`. Each suite keeps its timeout |
| Over about 225 unknown validators on one address, all refused for `max_observers`, exceed N16 when they redial (calculated) | Left: it limits only inbound connections, and ends when the node learns the membership |
| Both clients need the transition as soon as they see an epoch's last header | Sound: the API serves both from one published tip |
| The changes in `crates/{storage,state,files,sync}` | Read in source, without their tests: no defect. The unused `ordinal` of `Ledger::store_batch` is removed |
| The repeated lines in these crates are argument lists, signatures and constants | Left |

## Closing the slowest large response

Every transfer starts by filling a socket buffer, so among equally fast peers the oldest has the lowest average rate. With
more than 32 validators fetching a large block from one node, each request closed the transfer nearest to its end, and
that peer's retry closed the next.

Simulated: 100 validators, one block of 82 MB, a 1 Gbit/s link, a request every 50 ms, and twice the time that the link needs.

| Rule | Peers that finish |
|---|---|
| Close the slowest | 0 |
| **Close the slowest of the half with the fewest bytes written** | 100 |

The cost is that 15 other transfers, not 31, must be faster than an honest one to close it. Two options were rejected without
a run: a minimum rate, at which 32 Byzantine validators could hold every transfer, and closing the longest remaining time,
which protects a peer that stalls just before the end.

The simulation omits the client's 10 s timeout. At 1 Gbit/s, more than 15 concurrent full blocks from one node exceed it, as
they did before N13. Peers normally spread their requests over all holders.
