# Grouping signatures without a timer

## Problem

Batch verification gets cheaper per signature as the batch grows, but at 15,000 transfers/s an API request or a lane batch
holds only tens of transactions. Waiting for more would add to every transfer's latency.

## Options

Only the last was built and measured. The others were rejected by reasoning.

- **Verify each message alone.** No wait, but the cost per signature stays highest when lanes are many and batches small.
- **Wait for a full group or a timer.** Cheapest, but an idle node pays the timer twice: at the entry node and at each peer.
- **Take whatever is queued.** With several idle threads nothing ever queues, so this equals the first option.
- **Take whatever is queued, but let only one thread at a time run a group of under 1,024.** Small jobs accumulate behind that
  thread, an idle pool starts at once, and a large backlog uses every thread.

## Measured

CPU per transfer of one node's threads, from `/proc`, in one 5-second run at each rate. Four validators, 100,000 accounts,
200 ms blocks, 4 verification threads, on a 32-core machine with AVX-512 IFMA that was heavily loaded by builds.

| Offered rate | Verification | Mesh and API | Replica | Whole node, without executors |
|---|---|---|---|---|
| 15,000/s | 11.2 µs | 8.0 µs | 2.7 µs | 23.7 µs |
| 150,000/s | 4.3 µs | 1.3 µs | 0.2 µs | 6.7 µs |

The pool spends CPU on latency while it has CPU to spare, and gets cheaper as load grows. A timer was added later, for the batches
that no proposal depends on (`rate.md`).

## Invalid signatures

One invalid signature fails its whole group, which is then split eight ways until the cause is found. So that nobody can
repeat this cheaply, a peer's bulk messages are dropped for 30 seconds, and after a client's invalid signature the API's
jobs are kept out of peers' groups for as long. The peer is not disconnected, because the chain may need its votes.

Duplicates are recognized by hash and signature together. The hash alone would let a copy with a forged signature displace
the real batch from the queue.
