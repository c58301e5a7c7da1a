# Overload: limit by own receipts, and keep blocks short

The goals: at twice the capacity for two minutes, 90% of the peak rate settles, refusals are quick, and p99 is normal 5 s later. Hedged copies cost almost nothing.
Beside a heavy member, another's p99 rises at most 1.3 times. A halt still accepts its backlog. [spec/admission.md](../spec/admission.md) has the rules.

## Problem

- Every flow at every node could hold 30,000/s times a latency limit: 51,000 per node with 100 ms blocks, and 16M on 320 nodes. One overdue block lifted even that.
- A block took the whole backlog. On 320 machines at 200,000/s, blocks grew to 230,000 transfers 2 s apart, a third of the heights had a failed round, and 100,000/s settled ([measured](time-budget.md)).
- Every validator verified each hedged copy, and clients repeated a refused request every 250 ms for 30 s.
- A proposal's batches waited behind later ones in the verification queue.

## Options for the limit

| Option | Outcome |
|---|---|
| Smaller fixed windows per node | Rejected by reasoning: the sum still grows with the nodes, and a step from idle is refused |
| Thresholds on the whole network's backlog, by member | The earlier design, never built. It counts what Byzantine lanes send, so two of them could force every flow down to 256 transactions. It also needed a rate estimate, a halt credit and a sample of senders |
| Refuse while the oldest request is too old | Rejected by reasoning: the signal lags by the delay itself, so the queue alternates between empty and `k` times the limit |
| Limit only while blocks omit requests | Rejected by reasoning: the same alternation, around full blocks |
| **No limit until a flow is late, then its own recent receipts** | Chosen. The limits sum to the network's rate times the target delay on any number of nodes. A halt has no blocks, so it sets no limit |

The Byzantine weakness is settled by not reading other lanes at all. What remains is that a flood makes blocks slow, and so every flow late. Two rules answer that:
a flow that blocks include whole keeps three times what it sends per block, and a full block gives the lanes equal shares.

## Simulated

`fair_share/network_tests.rs` runs every node's admission in front of one model chain with a capacity of 100,000/s. It has no CPU contention, forwarding or failed rounds.

| Twice the capacity for 120 s, on 4, 16 and 320 nodes | Rate | Longest latency: before; during; from 5 s after |
|---|---|---|
| 100 ms blocks | 100,000/s | 0.21-0.23; 3.2-3.4; 0.21-0.23 s |
| One-second blocks | 99,800/s | 1.5; 5.0; 1.5 s |

The longest latency is that of the overload's start. A halt of 30 minutes at 15,000/s refuses nothing and drains. Up to 50 flooding lanes of 320, with blocks of up to 4.8 s, cause no refusal within a lane's share.

## Measured

`benchmarks/run_overload.py`, four validators on 8 cores without AVX-512 IFMA, 1M accounts, 100 ms blocks, twice the peak rate for 30 s, one run each, two at a time on a 32-core machine.
These runs precede the cut's limit, the equal shares, the term for included flows and the refusal of copies after other refusals. The overload's own receipts were not checked.

| Build | Peak, from steps of 5 s | Settled in the overload | Signatures per transfer | Backlog: median; most | p99: usual; 5 to 10 s after |
|---|---|---|---|---|---|
| e67154ce | 153,000/s | 155,000/s | 1.02 | 1.4; 2.0 s | 248; 228 ms |
| New | 169,000 | 152,000 | 1.02 | 0.9; 1.4 | 264; 266 |
| Without the proposal's priority | 178,000 | 157,000 | 1.04 | 1.2; 1.8 | 407; 237 |
| Without refusing copies | 142,000 | 148,000 | 1.07 | 1.0; 1.5 | 215; 232 |
| Without the longer backoff | 181,000 | 171,000 | 1.03 | 1.0; 1.7 | 265; 321 |
| New, with one-second blocks | 181,000 | 159,000 | 1.10 | 1.2; 2.4 | 1,133; 1,500 |

The median refusal took 1 to 3 ms, and the slowest 84 ms. **The peak varies by a quarter between runs, so 88 to 104% of it neither shows nor excludes the goal.**
Four nodes were never the hard case: the old window held there, and the old `bench` withheld copies by a rule that no library had. The priority and the backoff show no gain in these runs.
With one-second blocks a client hedges after 1.5 s, before a flow is late, so a node now also refuses copies for 0.5 s after any refusal.


With all changes, and for 120 s. Again one run each, and without a check of the overload's receipts:

| Blocks | Peak; sustained for 20 s | Settled in the overload | Signatures per transfer | Backlog: median; most | Refusals: median; slowest | p99: usual; 0 to 5 s; 5 to 10 s after |
|---|---|---|---|---|---|---|
| 100 ms | 143,000; 141,000/s | 159,000/s | 1.03 | 1.1; 1.6 s | 3; 25 ms | 209; 646; **326** ms |
| 1 s | 137,000; 138,000 | 159,000 | 1.03 | 1.4; 2.8 | 1; 18 | 1,103; 1,356; **1,384** |

The search for the peak stopped early, so the offered rate was 1.7 to 1.8 times what settled. Against the highest peak of any run, 181,000/s, that rate is 88%.
The queue is gone within 5 s, but p99 then stays 0.1 to 0.3 s above its earlier value. The cause was not looked for; the chain is 19M transfers older by then.
The cut's limit was not measured alone, and nothing was run on more than four validators.

### Beside a heavy member

`benchmarks/api_fairness.py --seconds 10 --scenarios singles` on the same machine and build, one run each. The heavy member offers 200,000/s at the light member's node.

| Tolerance; first pacing rate | Light p99: usual; loaded | Ratio | Heavy rate |
|---|---|---|---|
| 15%; 16,384/s, as before | 118; 177 ms | 1.50 | 41,000/s |
| **7%; 8,192/s** | 123; 159 | 1.29 | 29,000 |
| 10% of each block's delay instead of the median; 8,192/s, and half the increase. The host was busy | 125; 163 | 1.31 | 28,000 |

The lower tolerance costs the heavy member a third of its rate: in the model 39,600/s instead of 62,500. The light p50 still rises by 30 ms, which the block delay does not show.
The cause: the seal interval, a batch's minimum age and the verification delay all grow with the total load, and precede the block.
A later run of 10 s each, with all three kinds of heavy member and a usual p99 of 118 to 120 ms. Each cell is the ratio and the heavy rate:

| Build | 1M rows | Bulks at 1,200,000/s | Singles |
|---|---|---|---|
| 7%; 8,192/s | 1.22; 40,000/s | 1.25; 26,000/s | 1.30; 29,000/s |
| **Also, the first two delays grow only above 30,000/s, and the third above 60,000/s** | 1.15; 42,000 | 1.21; 39,000 | 1.15; 29,000 |

The second row is built. Its smaller batches and groups cost CPU time between 30,000 and 150,000/s, which was not measured. The overloads above ran without it.

## Wrong guesses

- The first limit was the receipts of at least 2.5 blocks. When a flood lengthened blocks from 0.1 to 4.8 s, that average needed over 100 s to follow, and a third of a light lane's requests were refused meanwhile (simulated).
  What the flow sent during the latest block follows at once.
- That term then let a sole client's overload add one more block of queue: p99 3.8 s instead of under 3 s (simulated). So it counts at most the block's size.
- Cuts took one batch from each lane in turn, which looked fair. A lane with 3,000/s in small batches then got a third of its rate beside lanes with large ones (simulated). Cuts and the verification queue now count transactions.
- A forwarder takes back what a block omits, unless the block is full. A shorter cut would have made it resubmit the whole backlog, so any block near the lowest cut limit counts as full.

## Not built

- A lower priority for index merges and the scrub. They are paced already, and share locks with the commit.
- One mechanism for D5 and pacing. Pacing still needs the table of neighbours, because a submission does not name its member.

## The cost of the fixes of bugs 3020 to 3024

Measured alternately, three times each, on an idle machine with 32 cores: `benchmarks/run_local.py rate=100000,seconds=20,unique=1,accounts=1000000`. The later commit also has the other fixes since the earlier one.

| Commit | p99, ms | CPU per transfer, µs |
|---|---|---|
| 6be33500 | 930, 922, 935 | 15.9, 15.8, 16.8 |
| d62f32a3 | 918, 484, 929 | 15.8, 16.2, 16.6 |
