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

## One path, and slow machines

The sections above describe d329190, whose settings are retired. It had a direct path up to 16 validators, so small tests never ran relays.
A slow relay delayed its group in every rotation, and a returning region raised the other regions' p99 to 5.9 s at 320 validators (measured).

Simulated, one seed: 64 validators, 100 ms blocks, 15,000/s. Five faulty machines, or the fourth region, hold no stake, so none of them proposes.
Each figure is the worst 5 s window's p99 for the other machines' clients, in ms. "Spread" is the p99 until two thirds hold the batch; the longest
flight is 40 ms. "After" is 21ded09 together with the consensus changes of 480c18c, which explain 4 ms of the first row, and is before the last two changes below.

| Fault | Before (8bc805c): p99; spread | After |
|---|---|---|
| None | 266; 57 | 251; 47 |
| Crash | 533; 64 | 447; 47 |
| Pause, then resume | 677; 98 | 498; 49 |
| 10 Mbit/s | 856; 140 | 362; 48 |
| 200 ms more delay | 575; 240 | 258; 48 |
| Slow disk | 368; 61 | 251; 48 |
| 10% CPU | 416; 209 | 259; 48 |
| A region is cut off for 13 s | 1,003; 59 | 251; 47 |

At 320 validators without a fault, the spread is 41 ms at the median and 59 at p99 (simulated). Each node also makes three needless fetches a second there.

| Change | Its own gain, simulated | Rejected |
|---|---|---|
| One lane per region, sealed every 4 to 9 ms | Spread at 64 validators: median 43 to 37 ms, p99 57 to 47. At 16 it equals the direct path | A slower interval between proposals: sender and owner disagreed about it, which caused 241 duplicates without a fault |
| Relays acknowledge, and slow ones are skipped | Not isolated from the next row. With it, spread p99 under a delay fell from 240 to 47 ms | A fixed threshold: an overload would exclude every relay. Probes: a pass takes 200 s at 320 validators |
| Two groups per region, and two near peers asked | 16 validators, one delayed: 939 to 238 ms. One slow link: 602 to 257 | One group per region, which was never committed: no near peer had the batch |
| A returning lane stays out of cuts | 16 validators: a returning region 609 to 250 ms, a resumed node 452 to 284 | Suspicion alone, which first costs a block that waits 0.4 s |
| An isolated validator defers its intake, and blocks take back nothing for 5 s after a halt | Duplicates after a region's return at 64 validators: 34,294 to 15, and p99 1,003 to 629 ms | Pacing fetches: every validator would still fetch everything from a few owners |
| A fetch window of 16 to 256 batches | After a 16 s isolation, a block waited 424 ms for its batches, and now under 100 | Always 256: replies piled up on a slow link |
| Every reconnected lane waits 0.75 s | Not isolated. On real machines, a block had waited 133 ms for batches sent during a partial reconnection | |

One deadline replaced two timeouts, three tries after a refusal, and the guess whether the lane or the proposer was slow. A withholding owner now stays
within the test's 2.3 s with one-second blocks, against 2.34 to 2.44 s.

Measured once on 7c0e84e, before the last two changes: 16 machines, 70 ms blocks, a quiet p99 of 270 to 330 ms. In the other regions, the worst window was
unchanged with a delayed machine, at most 343 ms with a slow disk, 485 with a 10 Mbit/s link, 396 when a paused node resumed, and 622 when a region returned after 25 s.
The last three each came from one or two blocks that waited 130 to 240 ms for batches.

On 9693acd, the crash and pause rows were 628 and 832 ms: one or two healthy nodes stayed at one height for up to 1.9 s, without waiting
for batches. A block sync hedge of 150 ms instead of 1 s gave 248 and 304 ms, but was not kept, because 7de0dd6 fixed the cause in consensus.

**Still open.** An owner whose link turns slow reaches near peers first, so one block can wait 0.2 s before its lane is suspected. The direct path had no such
dependence on other validators' lanes: at 16 validators it simulated up to 16 ms better with a slow link.

### The 15.9 s case was the benchmark

With 200 ms more delay on one entry node, one run had p99 15.9 s in its region, and another 1.0 s. The simulator gave 0.6 s for that node's clients in four seeds,
so the first guesses, a suspected lane and block sync, were wrong. `qledger bench` followed blocks at a random node, with two serial requests per block.
At the slow node that took 400 ms for each 100 ms block, which is under the hedge delay. Four intervals without a block also count as a halt, in which
requests do not wait, so every result came from the lagging follower. With a 200 ms proxy before one of two APIs, d329190 gave 0.37 s in five runs and 23.9 s in one (measured).
The original run's logs were not available, so this is a reproduction, not a trace. The follower now fetches up to 16 final blocks at once, and leaves a node at which it lags.

## A returning region, traced

Measured on 16 machines with 50 ms blocks, one run each. Region 1 is cut off for 25 s. Each figure is the worst 5 s window's p99 in the other regions.

The guess had been that the returning nodes' requests overloaded their peers. The trace showed one or two blocks that far validators could not resolve
for 0.4 to 0.6 s. A new TCP connection starts with a small window, so the near region held the returning lanes' batches seconds before the far ones did. A timer
kept those lanes out of cuts for up to 5 s, and then a near proposer took all that it held. The simulator had one fixed window of 1.2 MB; with 120 KB it shows the fault.

| Step | Worst window, ms | What was left |
|---|--:|---|
| Timers (604e341) | 911 | |
| The owner announces its return. Its lane is cut as far as nine tenths of the reporters hold it, and its live intake is forwarded (f09ac2a) | 943 | The far region's reports arrived after an early proposal's cut, so it did not count |
| Every connected validator counts, whether it has reported or not | 705 | On catching up, the region's clients resent their pending transfers. Those were forwarded, and burst into a healthy lane |
| A returning validator forwards nothing (d3e18a2), on 64 machines | 470 | The backlog makes blocks about twice as large |

In the simulator, forwarding the backlog itself gave 738 ms, and a plain supermajority of reports 582 ms, because the missing third was one whole region.

**Catch-up** asked a random peer for each block, so most requests opened a connection. Preferring the fastest peers cut 330 missed blocks from 8 s to 3.5 s.

**The start of an isolation** then cost 1,775 ms on 64 machines: the region's last proposal reached two thirds of the others, and a quorum needed nearly all.
Collectors relayed a proposal on its arrival, but an early proposal arrives before any subscription, so they had relayed nothing. They now send it with each
subscription, and without collectors a timeout is answered with it. The slowest transfer over 16 simulated cuts fell from 1,106 to 536 ms.

**A slow link's lane** was cut optimistically even when most validators had been fetching it in vain for seconds. A stalled gap is now reported at once. The
proposer's copy of a batch is sent last, and a block's first request also goes to the proposer. These three were not timed apart.
