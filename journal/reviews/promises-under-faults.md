# Promises under faults

A model-written check of [the promises](../../docs/promises.md) against [recorded histories](../../testing/history/README.md), by a model that wrote
none of the product. It found no wrong answer, lost result or second payment. One run failed on a timeout, because member exports were slower than in d329190.

## Runs

All are measured, on one 32-core machine at a load average of 80 to 240, with five validators unless stated. Each is `qledger-chaos run SCENARIO --seed SEED
--block-interval-ms MS OPTIONS`. **SDK** counts the Python SDK's verified answers, without stream blocks. Every run is listed.

On 82b1597, two or three runs at a time shared eight of the cores. Blocks were therefore much slower than 50 ms, and no run says anything about latency.

| Scenario | Seed | ms | Options | Faults | Transactions | SDK | Result |
|---|---|--:|---|--:|--:|--:|---|
| `random-faults` | 730201 | 50 | `--rate 15000 --seconds 180 --accounts 100000` | 13 | 2,869,245 | 5,122 | Passed |
| `random-faults` | 730205 | 1000 | The same | 18 | 3,398,185 | 4,256 | Passed |
| `two-gateways` | 730202 | 1000 | `--seconds 180` | 17 | 1,000,000 orders | 3,909 | Passed |
| `two-gateways` | 730203 | 50 | `--seconds 150` | 14 | 1,000,000 orders | 2,844 | Passed |
| `clearing-day` | 730204 | 1000 | | 4 | 130,093 | | Passed |
| `clearing-day` | 730112 | 50 | `--rate 15000` | 4 | 5,159,124 | | **Failed (1)** |

Earlier, on 59eac50 (seeds 730111 and 730112) and on a development build from the minutes around it:

| Scenario | Seed | ms | Options | Faults | Transactions | Result |
|---|---|--:|---|--:|--:|---|
| `random-faults` | 730101 | 1000 | `--rate 8000 --seconds 150 --accounts 50000` | 14 | 1,320,655 | Passed |
| `random-faults` | 730102 | 50 | `--rate 5000 --seconds 150` | | | **Did not start (2)** |
| `random-faults` | 730105 | 63 | The same | 19 | 818,054 | **Failed (3)** |
| `random-faults` | 730107 | 1000 | `--rate 15000 --seconds 240 --accounts 100000` | 24 | 4,084,129 | Passed (4) |
| `random-faults` | 730110 | 63 | `--rate 10000 --seconds 200 --validators 8` | 30 | 2,086,395 | Passed |
| `two-gateways` | 730103 | 50 | `--short` | 13 | 2,000 orders | Passed |
| `two-gateways` | 730106 | 50 | `--short --seconds 70 --rate 1000` | 16 | 2,000 orders | Passed (4) |
| `two-gateways` | 730109 | 50 | `--seconds 200` | 22 | 1,000,000 orders | Passed |
| `two-gateways` | 730111 | 1000 | The same | 28 | 1,000,000 orders | Passed |
| `clearing-day` | 730104 | 50 | `--short` | 4 | 11,987 | Passed |
| `clearing-day` | 730108 | 1000 | | 4 | 123,630 | Passed |
| `clearing-day` | 730112 | 50 | `--rate 15000` | 4 | 5,121,855 | **Failed (1)** |

## Findings

1. **[Fixed](../cutoff-reads.md): member exports were about five times slower.** An export reverts every block after its height, so each of the scenario's 240 serial
   exports makes the next one longer. The probable cause, not profiled, is that receipts are now [derived from the batches](../compact-history.md).
   The checker also reports `supply`, and once `reconciliation`, because the remaining members' exports are missing. Every member with all its exports reconciled.
   Each row is one run, and the machine's load differed between them.

   | Commit | Cut-off phase, limited to 300 s | Per later receipt |
   |---|---|---|
   | d329190 | 60 members in 25 s. The run passed | 0.22 µs |
   | 59eac50 | 46 members | 1.1 µs: one minute per export for each hour of age at 15,000/s (extrapolated) |
   | 82b1597, on eight shared cores | 23 members | |

2. **Fixed in the scenario.** `random-faults` used rules that are invalid with blocks under 63 ms.
3. **Fixed in the checker.** It did not know refusal 11, `history_incomplete`, which one node gave 23,928 times after its state syncs. It now accepts that
   only for a unique body at a node that lost its disk, and no longer accepts refusal 7. The same history then passed. Another model reviewed the change.
4. **Fixed in the new SDK check.** It expected a rejected transfer in its recipient's stream, contrary to `docs/api.md`. The same records then passed.
   It rejected five doctored records: a false cancel, a wrong index, a false absence, a wrong balance and an omitted receipt. It has no test in CI.

## Not covered

No run had a Byzantine validator (P5), a power loss, TLS or HTTP/2, an archive store, a damaged checkpoint, or more than 100,000 accounts.
The recorder never causes binary outcome 6, and the checker accepts every `backlog_full`.

## On separate machines

The author of some of the code ran the independent recorder and checker on 82b1597: 16 machines in four regions, TLS, 100 ms blocks, 20,000 accounts, and 170 s at 15,000/s.
Three machines lost power, a region was cut off for 12 s, and then all 16 lost power. The check passed, with 2,568,339 transactions and 21,127 linearizable reads.
