# Matching receipts to waiting requests

## Problem

At 300,000 transfers/s nearly every transfer has a request waiting for its receipt. A block may be published between a
request's lookup and the start of its wait, clients disconnect at any time, and a halt may last for hours.

## Options

Only the last was built, so the first two have no figures.

1. **A map from id to waiter, and a task that probes it with each receipt.** It needs a lock shared by all requests,
   registration before the lookup, removal on every timeout and disconnect, chains for repeated ids, and a second
   mechanism for expiry.
2. **Each request repeats the ledger lookup at every height.** No race, but each hit goes through the id index and a receipt
   read, on a blocking thread per request.
3. **Each block gets one hash index of its receipts, built on first use, and each request probes it with its own ids.** A
   lookup is complete up to its height and the request goes on from the next, so there is no race and nothing to
   unregister. A halt costs nothing. Its weakness is that a request probes its ids again for every block while a backlog
   drains; `max_waiting_transactions` bounds that.

Streams work the same way, with an index by account: a subscriber is a cursor, and has no queue.

## Measured

`cargo bench -p qledger-api`, one run, on a 32-core machine with a load average of about 30 from other builds. Client and
server share two async threads, there are 20 accounts, and signatures are not checked. Wall-clock times:

| | Range |
|---|---|
| Admitting 300,000 transfers in 300 requests (5 blocks) | 201 to 263 ms |
| From the published block to the last of those responses | 44 to 87 ms |
| From a published block to 30 events at each of 1,000 subscribers (3 blocks) | 118 to 216 ms |

With 40M accounts the key lookup will miss the cache, which these figures do not include.

## Finality beside streams and exports

Measured with `benchmarks/api_load.py`: 4 validators, 100,000 accounts, 15,000 transfers/s, all extra load on node 0. The
machine had 32 unpinned cores and other work: a load average of about 45 in the first run (10 s per row) and 80 to 120 in the
three later ones (15 s per row). The last column is from the later runs.

| Extra load | p99, first run | p99, later runs | The extra load itself |
|---|---|---|---|
| None | 1,032 ms | 1,081, 1,132, 1,242 ms | |
| 1,000 subscribers of 100 accounts each | 1,030 ms | 1,369, 1,125, 1,109 ms | 10 to 11 MB/s |
| 1,000 unfiltered subscribers | 1,029 ms | 1,115, 1,112, 1,138 ms | 193 to 199 MB/s |
| Repeated CSV export of 1M entries | 1,036 ms | 1,111, 1,112, 1,126 ms | 1.4 to 3.6 s each |
| Eight such exporters | 1,070 ms | 1,118, 1,156, 1,169 ms | 6.4 to 12.9 s each |

The 1,369 ms did not recur, and its cause was not identified. No stream ended, but unfiltered subscribers fall behind: 1,000 of
them need about 5 GB/s (extrapolated), and two worker threads encode far less. The exported entries were adjacent in 20 blocks
and recently written; entries scattered over old blocks were not timed, nor was a node with no idle core.

The benchmark's p99 hid one delay. Statements shared two worker threads with block and proof reads, so in the first run eight
exporters raised the median time of a certificate read from 1 ms to 230 ms, and a verifying client needs such reads before it
accepts a receipt. Statements now have their own workers, and the median was 4 to 6 ms in the later runs.

The Python SDK, on the same networks without the transfer load and with a block interval of 1 s:

| | Signing | Submission to proved results |
|---|---|---|
| 1 transfer (10 runs, each starting just after a block) | 1 to 9 ms | 0.94 to 1.06 s |
| 100,000 transfers (6 runs) | 2.1 to 4.1 s | 2.7 to 4.8 s |

It proved a 1M-entry statement in 10.1 and 15.4 s.

## `expired` in the client

Absence from the replay window has no short proof, because a node keeps no old window. The client therefore takes two
nodes' word, or checks the receipts of all 1,024 blocks of the transaction's lifetime against their certified roots. At
15,000/s that is 1.6 GB (extrapolated), which is why it was at first only the fallback. The [review](reviews/safety.md) made it the default.
