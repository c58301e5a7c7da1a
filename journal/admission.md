# Admission by delay

## Problem

Lanes are first in, first out, and a node admitted everything up to the backlog limit. On d329190 with 100 ms blocks, a member's p99 rose to
1.7-3.8 s beside a file of 1M rows, and to 25-50 s beside an overload of bulks (measured). [spec/admission.md](../spec/admission.md) has the rules.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Outcome |
|---|---|
| A fair queue before the sealer | A light transfer would still share a block of 245,760 rows, and an overload at another node bypasses it |
| A limit on the backlog, in blocks | Blocks grow with the backlog, so one block can take a second |
| Only a window of requests without receipts | Receipts arrive once per block, so a window cannot resolve less than one interval. The target allows half of one |
| One tight delay limit for everybody | A sole client would lose most of the capacity, which needs large blocks |
| A loose window always, and pacing by block delay beside a neighbour | Chosen. Beside a neighbour, a heavy client gets about a seventh of the capacity |

## Each part's gain

Simulated, in `crates/node/api/src/fair_share/tests.rs`: one node, a capacity of 450,000/s, three times that offered, and a light member with
15,000/s whose usual p99 is 158 ms. The model has no CPU contention.

| Case | p99 without the part | p99 with it |
|---|---|---|
| The window, for a sole client | 20,080 ms, at 441,000/s | under 3,000 ms, at over 420,000/s |
| Pacing, for the light member | 2,095 ms; the heavy client gets 377,000/s | about 180 ms; it gets about 60,000/s |
| A queue check at every block, with a block limit of 3,000 | 1,186 ms | under 310 ms |
| A minute of protection instead of 5 s, with one payment in 20 s | 1,556 ms | under 200 ms |

## Measured

`benchmarks/api_fairness.py --seconds 6`, one run each, before the last two adjustments. The 32-core machine had a load average of 130 to 160, and the
usual p99 alone varied from 162 to 816 ms. So these runs neither show nor exclude the target of 1.3 times.

| Other member | Usual p99 | p99 beside it | Slowest refusal |
|---|---|---|---|
| 1M rows, on d329190 | 198 ms | 1,590 ms | none was refused |
| 1M rows | 162 | 638 | 21 ms |
| 1.2M/s in bulks | 485 | 1,440 | 37 |
| The same, through other nodes | 380 | 646 | 28 |
| 200,000/s with a signature each | 816 | 503 | 27 |

## Wrong guesses

- The usual delay was learned only under ordinary load. Once it was too low, the heavy flow's minimum kept the load above ordinary, and the flow
  stayed at 17,000/s (simulated, 84ee69d).
- A queue was inferred from the latency of paced requests (defdb86). At a low rate they complete in one block of seven, and the other six raised the rate.
  The light p50 was 1,345 ms beside `pay` (measured). The oldest request without a receipt gives a sample at every block.
- The lowest rate was 8,192/s. It applies per node, so a client that fails over multiplies it.

## Rejection budgets

They refused a busy account that ran short, and needed a balance prediction for every transfer. A rejected transaction costs no more than a
settled one, which was never limited, so both now use the same share. Openings grow the state and keep their budgets.

## HTTP/2 and reads

Reads were thought to be slow in the node. While `bench` failed most of 45,000 linearizable reads/s, the mean barrier took 6.5 ms (measured).
The client had a fixed pool of up to 6,144 readers, each with its own connection. It now starts every read on schedule, over one HTTP/2 connection per node.

Measured on the same loaded machine: 11,250 reads/s at one node over TLS, 100 ms blocks, two alternating runs of 5 s, with only the client changed.
The two changes were not timed apart.

| Client | p99 with `min_height` | p99, linearizable | CPU per linearizable read: client; node |
|---|---|---|---|
| d329190 | 150, 169 ms | 21% failed, 2,304 ms | 211, 152; 166, 130 µs |
| New | 38, 17 ms | 36, 37 ms | 91, 88; 78, 73 µs |

On 16 machines in four regions, with 70 ms blocks and 15,000 transfers/s, 45,000 reads/s have p99 11 to 15 ms with `min_height`, and 81 to 108 ms
without (measured once, 7c0e84e).

Over plain HTTP/1.1 the kernel takes 40% of both profiles and the allocator 10 to 18%, and no function of this project reaches 1% on the read path. One process could
not send 45,000 reads/s on that machine, with either client.

Flow control lets a client stall one response while it reads the socket, so the write timeout no longer detects it. Each chunk is timed instead.

Doubling the barrier's query budget to 3,200/s cuts its longest wait among 320 validators from 199 to 130 ms (simulated). It doubles the
replica's events for reads at that size, which is not measured.

## One kind of window

The `overload` scenario failed once in CI. With four runs on one CPU, 3 of 24 failed (604e341): twice the p99 of refusals was 4 s, and once no block was
finalized. A node-wide window on signature checks halved after a slow check. A request waited 1 s for it before its refusal, and a paced request held it to its end.

Measured with four runs on one CPU, at load averages of 100 to 200. Each row adds to the previous one, and the load differed between rows.

| Change | Runs | p99 of refusals: median; worst | Failures |
|---|---|---|---|
| A window per flow for the checks too, and `TCP_NOTSENT_LOWAT` | 24 | 0.7; 2.4 s | 0 |
| A runtime for the API alone | 12 | 0.3; 1.0 s | 1, from an fsync of 2.5 s |
| Control messages count by size; a first window of 8,192; files in memory | 24 | 0.15; 0.9 s | 0 |

Without `TCP_NOTSENT_LOWAT`, a reader that never read made the node encode events until 4 MiB of socket buffer were full. JSON led the profile of that
CPU, and afterwards none of its functions reached 0.4%. A validator could also send 1,000 control messages of 2 MiB each second.

| Option for the checks | Outcome |
|---|---|
| Completions per wall-clock time | Rejected by reasoning: that measures the client's rate, so a client that sends once per block is refused by an idle node |
| Refuse while the oldest request is 0.5 s old | Rejected by reasoning: ten times the capacity queues 5 s of checks before the first refusal |
| Completions per busy time, and a first window of 15,000 | With six runs on one CPU, the first burst's checks outlasted the client's timeout of 10 s in 5 of 36 runs |
| The same, and 8,192 | Chosen |

## A lower tolerance

Measured once each on 32 cores without AVX-512 IFMA, with 100 ms blocks: 8 s for the usual p99 of 121 to 133 ms, and 20 s beside the other member.
Each cell is the light p99, its ratio to the usual one, and the heavy rate. The runs with today's rule had a starved host and are void.

| Tolerance; the delay that is compared | 1M rows | Bulks | Singles |
|---|---|---|---|
| 4%; the median of five blocks | 159 ms, 1.23, 47,000/s | 159, 1.28, 36,000 | 164, 1.23, 22,000 |
| 15%; each block | 158, 1.24, 49,000 | 165, 1.36, 60,000 | 178, 1.42, 27,000 |
| 10%; each block | 155, 1.24, 49,000 | 159, 1.24, 42,000 | 174, 1.38, 19,000 |
| 7%; each block, and half the increase | 149, 1.18, 38,000 | 176, 1.45, 38,000 | 157, 1.28, 19,000 |

None was kept. Only the first meets 1.3 in all three, partly through a slow usual run, and it lowers the model's heavy rate from 62,500 to 16,800/s (simulated).
The light p50 rises by 14 to 32 ms in every run, also where the heavy rate is near its floor. The cause was not found.
