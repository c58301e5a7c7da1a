# The tail of latency, and a region's failure

[time-budget.md](time-budget.md) left two problems: a transfer waits 114 ms for its proposal, and a region's loss or return gives the others windows of 1.7 to 1.9 s.
The signer's rules, the header and the proposer schedule could not change. **The failures became cheaper. The fault-free p99 at 15,000/s did not, and no latency target is met.**

## What the measured logs show

- **The wait for the proposal is mostly structural.** Its 114 ms are about 25 of flight to the proposer, 50 of half a cycle, and 40 in which the early proposal waits for its parent's precommits.
  The proposal's own flight fills most of those 40. Only a proposer in a middle region has slack, about 10 ms.
- **A failed round adds about 90 ms** on 2% of the heights, which carry twice the usual transfers. That alone sets p99 near 0.4 s. While a region is down, a quarter of the rounds fail, up to three in a row,
  and the windows stay near 0.6 s. The signer signs a timeout only in its slot, so each skipped proposer costs a flight.
- **The region's loss at 320 validators** was one height of 1.47 s. The failing region's last batches had reached only some regions. The others fetched them from the proposer, and some waited 0.7 s.
- **During the cut at 28 validators,** Q2 needed all 12 remaining `flat` validators, because the cut had taken half of `tree`. The slowest of them executed a block in 300 ms, and the median one in 50.
- **At that region's return,** blocks took 4,096 transactions of its lanes, which is less than its clients sent. After 4 s the limit no longer applied, and six blocks held 85,000 to 114,000.

## The simulator

`examples/latency --shared-hosts` gives the machines six classes of speed and stalls, fitted to the 320 machines' execution times and stolen CPU time. With 50 ms blocks, in ms:

| | Measured | Simulated |
|---|---|---|
| 15,000/s, 28 measured and 64 simulated: p50; p99; time between blocks | 211; 417; 85 | 173 to 179; 257 to 305; 76 to 80 |
| 28 at 100,000/s: the same | 352; 610; 123 | 241 to 256; 340 to 361; 103 to 112 |
| Its wait for the batch; the proposal | 42; 150 | 23; 117 to 122 |
| The worst window of a region's loss at 15,000/s, 320 measured and 64 simulated | 1,706 | 799 to 1,215 (`--gradual-ms 600`) |
| The worst window of a return, 28 at 100,000/s; its largest block | 1,854; 114,424 | 2,360; 113,017 (`--execution-ns 3500`) |

So it reproduces the cycle and both failures, but **its fault-free figures are 15 to 45% too low.** It has no clients, no API and no checkpoints, and its executors do not compete with verification.
A run with 320 validators did not finish in 20 minutes of CPU time, so that size was not compared.

## Each change's own gain

All figures are **simulated**, in ms, one per seed.

| Change | Case | Before | After |
|---|---|---|---|
| A block's request goes to one validator of each region, instead of the proposer | Gradual loss of a region, 64 validators: worst window | 1,215; 799; 831 | 680; 539; **901** |
| A return releases its backlog twice instead of four times as fast, from 100,000/s | Return, 28 at 100,000/s: worst window | 2,360 | 788 |
| **Withdrawn:** returning lanes get as many transactions as the others | The same | 2,360 | 1,935 |
| | With the slower release: worst window; largest block | 788; 77,393 | 794; 54,032 |
| An early proposal takes batches of any age | 28 at 100,000/s: p50 | 256; 241 | 246; 231 |
| | 64 at 15,000/s: p50 | 173; 174; 177 | 173; 173; 176 |
| Validators without a recent prevote are skipped as lanes and as relays | 28 at 100,000/s: p99 | 361; 340 | 350; 323 |
| | Its longest wait for a block's batches | 76; 193 | 46; 44 |
| Only as lanes | 64 at 15,000/s: p99 | 257; 261; 305 | **372**; 261; 309 |
| Only as relays | The same | 257; 261; 305 | 267; 274; 267 |

The last two rows are noise: single stalls of a proposer decide a p99 of 10 s. The 372 was traced to one that stalled in two consecutive turns.

## On separate machines

The question was whether a return is slow because of the blocks' limit, or because the release saturates the CPUs. The simulator cannot tell what competes for them.

**Measured** on 28 validators of 4 cores, over 40M accounts, at 100,000/s with 50 ms blocks, for 55 s per run. Region 1 was cut off for 15 s. One program, built on e4a3fc63, ran with and without
all the changes above, the withdrawn one included, in the order of the rows. Every receipt was checked. Each figure is the worst 5 s window's p99 of the other regions, in ms. The first window, which has the load's start, is left out.
The machines differ in speed by a factor of up to seven, and were not checked for AVX-512 IFMA.

| Run | Before the cut | The cut | The return |
|---|--:|--:|--:|
| Old | 546 | 1,755 | 1,575 |
| New | 547 | 901 | 1,084 |
| Old | 751 | 880 | 1,467 |
| New | 853 | **2,255** | **6,273** |
| Old | 630 | 678 | 1,731 |
| New | 860 | 1,057 | 760 |
| New, releasing at the rate of arrival | 667 | 866 | 1,201 |
| New | 650 | 1,288 | 1,574 |

**The runs do not establish a gain.** Two returns were better than every old one, one was equal, and one was far worse. The cut and the fault-free windows show none. The returning region's own clients
did gain: their p99 for transfers sent 8 to 13 s after the return was 5.7 to 6.4 s, and is 2.5 to 5.2 s.

In the worst run, one `flat` validator needed 8 µs per transaction, against a median of 2.2, and up to 18 at the return. Q2 needed it until the returning region voted again. Its prevote came after the wait of C10,
so two rounds failed with agreeing prevotes, and the blocks grew to 238,000 transactions. About half of that was probably the returning lanes' larger share.
In the last run that share entered blocks while the slowest validator was still needed, and they grew to 91,000.

So the larger share (d3c69adc) was **withdrawn**. It doubles a block just when the chain is slow, and the simulator shows no gain beside the slower release. With the fixed limit, most of the backlog waits 4 s,
in which the returning validators catch up and vote. Their clients' gain may go with it. **The combination that remains was only simulated.**

## Failures and wrong guesses

- **Asking peers near the proposer,** instead of the proposer, gained nothing (1,219 against 1,215 ms). The proposer can be in the failing region, and then only a third region has the batches.
- **A first fetch window of 4,096 transactions** gained nothing, because the headers' reply has already widened it.
- **The limit for returning lanes** looked like the cause of the slow return. In the simulator it was the verification of the release, which doubled every validator's load.
- **Two thirds of the live transactions** as that limit gave 1,199 ms alone and 808 with the slower release. A release at the rate of arrival gave 785, and takes twice as long.

## What stands in the way

1. **A slow validator that Q2 needs.** No routing helps. While all prevotes agree and the missing ones would complete Q2, the wait of C10 could last until their own deadline. That was not built.
2. **Failed rounds.** A p99 under 0.3 s needs timeouts that are signed ahead of their slot, or a schedule that skips late validators. Both change the signer or the registry.
3. **Serial heights.** [overlapping-heights.md](overlapping-heights.md) has the only large gain for the median. Sealing in step with the cut, or a later cut in the middle regions, would gain about 5 ms each (estimated, not built).
4. [Bug 1721](bugs/1721-late-lock-costs-a-timeout.md).
