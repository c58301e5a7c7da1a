# One API client against the others

## Problem

Every limit was shared and served in arrival order. Within its rate limit, one client could occupy the verification threads
with invalid signatures, every connection with idle sockets, or `max_request_bytes` with headers. Rejected transfers and new
accounts cost it nothing.

## Measured

`benchmarks/api_fairness.py --seconds 10 --repeats 1`: one run each, so differences of a few percent mean nothing. Four
validators with 100,000 accounts, unpinned on a 32-core machine with a load average of about 25. The honest member sends
15,000/s to the same node. Memory is that node's anonymous memory 5 s after the load.

| Other client | p99 before | p99 after | MiB before | MiB after |
|---|---|---|---|---|
| None | 1,026 ms | 1,025 ms | 86 | 87 |
| 9,000 invalid/s, 16,384 a request | 1,383 | 1,031 | 104 | 118 |
| The same, 45 a request | 1,114 | 1,028 | 97 | 91 |
| 45,000/s, 1% invalid | 1,143 | 1,060 | 246 | 256 |
| 8,200 idle connections | 1,023 | 1,023 | 246 | 57 |
| 8,200 partial requests | 1,049 | 1,022 | 277 | 57 |
| 128 headers | 30,144 | 1,023 | 111 | 89 |
| 45,000 uncovered transfers/s | 1,108, all 558,000 admitted | 1,023, 21,224 admitted | 248 | 101 |
| 45,000 openings/s | 1,099, all 526,500 admitted | 1,032, 50,161 admitted | 269 | 121 |

The last two "before" figures are from an earlier run, whose baseline was 1,086 ms. The 1% row settles 551,000 more transfers;
its memory matches the other runs that finalized as many. Idle connections did not hurt the benchmark's client before either,
but a client that connected after them got 503, also from `/health/live`.

## Decisions

Only the chosen options were built. The others were rejected by reasoning.

**Invalid signatures.** The shared pool only says whether a request is valid. The search for the invalid ones runs on one
low-priority thread, outside the admission window. A rate limit on invalid signatures would act only after the first large
request, and would stop the valid 99% of a member with a faulty signer. Refusing the whole request breaks the per-row results.

**Connections.** Eviction, because a limit per address fails behind a proxy, and a short timeout only sets the rate at which the
client must reconnect.

**Rejections** (since [replaced](admission.md#rejection-budgets)). Refusing what the balance does not cover breaks a payment that is funded in the same block. Checking each
transfer alone admits any number of transfers of 1 from a balance of 1. Charging only receipts leaves the first block, and a
whole halt, unlimited. So admission sums each account's spending for the block, takes a deposit for what is not covered, and
the receipt corrects the charge. Transfers that settle, and key rotations, are bounded only by `transactions_per_second`.

**The log.** The file descriptor case had a relative: a closed standard error aborted the node, and a full pipe blocked it.

## Wrong guesses

- With 900 invalid signatures a request, the old code showed no delay at all. The harm needs requests that fill the window.
- The first benchmark listed all nodes, so its client could leave the attacked one.
- Waiting for `readable()` before allocating a connection's buffers saved nothing: 227 MiB under load. With `peek` it is 111 MiB.
- Freed memory did not return: glibc kept all of it. `malloc_trim` now runs after usage falls by 32 MiB. Less than that, as in
  the second row, stays with the allocator.
