# The load generator

**Problem.** The benchmark must offer 500,000 signed transfers/s from 40M distinct keys on about 8 cores, keep its schedule
through dead nodes and long halts, and check every receipt. All figures are measured on one 32-core machine that other
builds shared, at the load averages given.

## Signing

One thread, 200,000 Zipf transfers over 40M accounts, three runs of `examples/signing_cost.rs` at load 20:

| Option | µs per transfer | Cores at 500,000/s (extrapolated) |
|---|---|---|
| `ed25519-zebra`, with one key already expanded | 15.8 to 17.3 | 8, before deriving any key |
| **Consecutive secret scalars and nonces** | 1.65 to 1.94 | under 1 |
| Sampling the schedule | 0.23 to 0.33 | |
| A genesis public key | 0.39 to 0.55 | |

An account's public key is the sum of three table entries, a nonce point is the previous one plus the base point, and 512 points
share one field inversion. No table per account exists. Related nonces reveal the secret key, which is acceptable only because
these keys are public anyway. Verification is unchanged, and both verifier libraries accept the signatures. Signing a whole
schedule in advance was rejected without measurement: the expiry height is unknown, and a fault scenario has no fixed length.

The 40M-account checkpoint takes 6.5 s and 19 core-seconds of user time. Its root is recomputed on reuse, so a cache needs no
second file that could go stale.

The whole benchmark, checks included, used 5.6 µs of CPU per transfer (4M transfers), or 2.8 cores at 500,000/s (extrapolated).
Against the mock network on the same 8 cores it offered 500,000/s for 10 s, at most 106, 33 and 185 ms late in three runs at load
25 to 30. Against real nodes at load 100 it fell 11 s behind, which `max_lateness_ms` showed.

## Getting results

| Option | Outcome |
|---|---|
| Every request waits for its results | The path that members use, but a 30-minute halt, or 320 entry nodes, needs unbounded connections |
| Only follow the certified blocks | Bounded, but never exercises or checks the nodes' answers |
| **Wait within a budget, and follow the blocks for the rest** | The check needs the blocks anyway |

The reference holds the run's id and the row, so a receipt finds its transfer without a hash table.

## Resending

- The first version took the next node from one shared rotation. In the mock test with three faulty nodes, one of 200 transfers
  alternated between two of them until it expired. A resend now goes to the node after the one that failed.
- With the machine overloaded (150,000/s at load 50 to 100), 21% to 83% of the rows were sent more than once, which adds to the overload.
  Overdue resends now have a budget per block. Its own gain is not measured, and failover after a status timeout has no budget.

## Allocator

4 validators, 4M accounts, 150,000/s for 8 s, alternating, at load 50 to 100:

| Allocator | CPU µs per transfer, `sharded` validator | Node's peak anonymous MiB | Benchmark's system time, s |
|---|---|---|---|
| **glibc** | 8.2, 8.2, 10.2 | 459 to 739 | 1.3, 1.2, 1.4 |
| mimalloc | 13.5, 9.9, 12.6 | 892 to 1,041 | 5.2, 3.5, 3.5 |

mimalloc was worse in every pair, so the binary keeps the system allocator. The load rose during the runs, which favours glibc;
the comparison is worth repeating on an idle machine.
