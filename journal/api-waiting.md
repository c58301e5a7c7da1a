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

## `expired` in the client

Absence from the replay window has no short proof, because a node keeps no old window. The client therefore takes two
nodes' word, or checks the receipts of all 1,024 blocks of the transaction's lifetime against their certified roots. At
15,000/s that is 1.6 GB (extrapolated), which is why it is the fallback and not the default.
