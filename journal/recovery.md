# Recovery and overload: defects found

All figures are measured with `qledger-chaos`, from single runs on a 32-core machine that other work kept at a load
average of 25 to 120.

## A stalled peer slowed block catch-up

Catch-up picked any peer that claimed the height, so a peer that never answered cost the 1 s hedge delay again and
again. It is now asked after the others, until it delivers a block. `lying-sync` with 4 validators, 40M accounts and
15,000/s, one peer corrupting and one stalling:

| | Empty disk to state | To first vote | Blocks after the checkpoint, at the start | Stalled requests |
|---|---|---|---|---|
| Before | 5.3 s | 18.0 s | 72 | 13 |
| After | 6.1 s | 10.9 s | 51 | 2 |

The runs differ in their block count and in machine load, so the fix explains only part of the difference.

A restart under the same load (`crash-all`, 33 to 43 blocks after genesis) took 1.9 s to the first vote with `flat`, 2.7 s
with `sharded` and `paged`, and 3.8 s with `tree`.

## Overload made clients time out

Submissions queued for signature verification, limited only by `max_request_bytes`: 1.5M transactions. `overload`, with
four nodes on one CPU:

| Option | Result |
|---|---|
| No limit in time | Requests exceeded the client's 10 s timeout |
| A fixed window of 32,768 transactions, and a refusal after 1 s outside it | The same, in 2 of 2 runs |
| A window of 2,048 to 32,768 that halves when an admission takes over 250 ms | p99 of refusals 1.08 s at 326,000/s and 346,000/s offered; 200 to 214 MiB; blocks at most 1.4 s apart |

A small fixed window was not tried: it would cap the intake of a fast node. The adaptive window's effect on peak
throughput was not measured.

## Found by reading the code

- A damaged membership transition or evidence record was dropped and never replaced, and a node that joined by state sync
  lacked earlier evidence. Backfill now fetches both (Y10), with tests in `crates/node/sync`.
- A checkpoint that a joiner had read was released only by the next sync request, so it could stay on disk
  indefinitely. The node now releases it on a timer.
