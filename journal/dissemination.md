# Dissemination

## Problem

With 320 direct lanes and tip reports (`lanes.md`), a node handled 3,000 to 6,000 events a second, and a transfer waited for up to two seal
timers, a report timer and the report's flight. An owner could drop forwards, and a crash could fork an honest lane.

## Options

Measured once each for 10 to 12 s, with 1M accounts and four regions 20 to 80 ms apart. A range spans the regions. Traffic passes through
user-space tunnels, and machines differ in speed by a factor of two. The load is 15,000/s, and blocks are due every 100 ms.

| Option | Setting | 64 validators on 64 machines of 4 cores (e0e3130, all-to-all votes): p99; events/s | 320 on 40 machines of 8 cores (421b7e9): p50; p99 |
|---|---|---|---|
| 63c837c | | 0.37 to 0.41 s; 3,150 | not run |
| Direct lanes, optimistic tips | `max_direct_validators = 2048` | 0.29 to 0.32 s; 1,700 | no result within 16 s; the cause was not examined |
| Relayed lanes, reported tips | `optimistic_tips = false` | 0.29 to 0.31 s; 1,260 | 0.50 to 0.54 s; 0.84 to 1.05 s |
| **Relayed lanes, optimistic tips** | default | 0.26 to 0.29 s; 1,170 | 0.34 to 0.39 s; 1.07 to 1.24 s |

At 320, with one core per validator, optimistic tips won the median and lost the tail. That run had one block of 590 ms, which was not traced.
Voters waited 8 ms for batches instead of 0.4.

**Erasure coding** lost as a prototype (`benchmarks/erasure` in e0e3130, `reed-solomon-simd`): one shard per validator, which each sends to
all, any third sufficing. It needs no fetch after a faulty relay, but every batch costs each node 319 messages instead of one.

| Transactions in a batch | Encoding; decoding (measured) | Bytes received per payload byte (calculated) |
|--:|---|--:|
| 37, as at 15,000/s | 13 µs; 0.65 ms | 25.7 |
| 256 | 50 µs; 0.80 ms | 6.3 |
| 4,096 | 0.9 ms; 4.0 ms | 3.2 |

## Choices that were not measured

| Choice | Reason |
|---|---|
| A refusal instead of credit | The sender keeps each forward anyway, so a refusal loses nothing. Grants would cost a message per pair and rotation step |
| Active lanes rotate by the clock | Each lane's rate quota stays an equal share, and the order also advances in a halt. Receivers never check it, so clocks need not agree. The bucket of a pair must hold one rotation, which raises a flood's burst from 3 to 16 million at 320 validators |
| A busy entry node also forwards | Its own lane would save one near hop, and use up its bucket in 21 minutes at 3,750/s |
| Reports only veto | One rule covers optimistic and suspected lanes, and no proposer waits |
| No reserve | A proposer now cuts any branch that it holds, so a block frees the quota of abandoned branches |
| A timed-out forward goes to the own lane | A second lane could be Byzantine too |
| A sync before each batch is sent | Its cost was not isolated. These machines sync in about 1 ms |

## Other loads and faults

Measured once each, with one-second blocks. Blocks hold at most 131,072 transactions.

| Validators, cores | Load | p99 | Remark |
|---|---|---|---|
| 64, 4 | 15,000/s | 1.22 to 1.27 s | |
| 64, 4 | The same, with one 10 Mbit/s link and one disk of 30 operations/s | 1.25 s in two regions; 2.06 and 1.59 s in theirs | Includes the slow nodes' own clients |
| 64, 4 | 200,000/s | 4.5 to 7.1 s | A full block every 590 ms, and clients resent 20%. Before the first fix below |
| 40, 8 | 200,000/s | 2.0 to 2.4 s | Before the second fix below |
| 40, 8 | 450,000/s | no result within 26 s | |
| 4, 8, one region | 400,000/s | 2.1 to 4.7 s; 2.2 to 3.3 s with reported tips | All settled. A full block every 330 ms; voters waited under 0.01 ms for batches. 63c837c gave no result |
| 4, 8, four regions | 400,000/s | no result within 26 s | 63c837c, with four times the block limit, gave 4.7 to 7.5 s |

## Wrong guesses

- **A missing batch is not always missing.** At 200,000/s the slowest machines received 75 MB/s against a median of 32, with verification queues of
  0.9 s. A node now requests no batch that waits in that queue, and cancels those that are already final.
- **A batch that arrived by itself counted as a reply,** so a lane behind a saturated link was fetched twice and never suspected. Suspicion now
  follows the time that a block waited. Simulated with 40 validators and small TCP windows, p99 fell from 1.80 to 1.62 s.
- **A lane that advances can still censor.** The first rule took a forward back only if a block took nothing from its lane. A forking owner then
  delayed transfers to 2.9 s in the simulator. With any skipped forward taken back, it reaches 2.0 s.
- **A skipped forward is not always the lane's fault.** After one slow proposer, every entry node avoided its healthy lane, and the simulated p99 of a
  window reached 2.0 s instead of 1.4. A slow relay can still make a healthy lane time out, which costs duplicates.
- **Limits per relay do not limit an owner.** A model-written review found that one owner could fill the queues of all its relays at chosen targets,
  and could disable resubmission with a backlog that only the entry node held. Receivers now budget by owner, and only a full block excuses a skip.
- **A relay must not answer for the owner.** It sends before it verifies, so an invalid transaction or a long detached branch would have penalized honest relays.

## The simulator's cost model

`cargo run --release -p qledger-simulator --example latency` adds region delays, bandwidth, a window per connection and CPU time per message and
signature. Its values are estimates. It omits the commit, and executors do not compete with verification, so it is optimistic under heavy
load: it gave p99 1.6 s for the 40 validators at 200,000/s. Its load starts before 320 validators have measured their round trips well, so it shows fetches there.
