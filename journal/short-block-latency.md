# Latency with short blocks, on separate machines

All figures are measured, in single runs, at 15,000 unique payments/s over 40M accounts. Each is the worst region's, in ms. The set-ups are those of
[docs/performance.md](../docs/performance.md). The other journal files give each change's own gain, mostly simulated. These runs show what the sum did.

## Against d329190

Alternately on the same 16 machines, for 120 s each. d329190 ran 100 ms blocks, which it cannot sustain anyway (108 ms apart), and 59eac50 ran 50 ms blocks.

| Shape | d329190: p99; worst 5 s window | 59eac50 |
|---|---|---|
| `zipf` | 446; 757 | 307; 381 |
| `moving-hot-set` | 303; 688 | 253; 285 |
| `one-entry` | 288; 576 | 258; 382 |

Bytes written per transfer fell from about 3,600 to 375. Most of the latency gain is the loss of the checkpoint's slow windows.

## On the way

These runs lasted 25 to 60 s.

| Commit | Interval | Change | p99 |
|---|---|---|---|
| 6891159 | 100 | Durable prevotes and the trace, with full checkpoints | 485 |
| 7c0e84e | 70 | Incremental checkpoints, one dissemination path and early proposals, with collectors | 320 |
| 4b49c3a | 50 | Direct votes | 304 |
| 1aac5fd | 50 | Collectors | 325 |
| 1aac5fd | 50 | Direct votes, with the implementations spread over the regions | 276 |

**A wrong set-up.** Assigning validators to regions round-robin put all of `paged` and `tree` into one edge region. Q2 then needs that region in every
quorum, which cost about 30 ms, and cutting it off halted the chain, as it must. Collectors cost about 20 ms at 16 validators, so small networks keep direct votes.

**A returning region** gave 622 (7c0e84e, region 2), 1,043 (59eac50, region 1) and 1,406 on Full, where the simulator showed 251.
[dissemination.md](dissemination.md#a-returning-region-traced) has the cause.

## What got worse

Three alternations on Local, at 140,000/s for 120 s without AVX-512 IFMA:

| | d329190 | e299ee1 |
|---|---|---|
| p99 | 4,998; 1,535; 2,364 | 5,495; 1,239; 750 |
| CPU per transfer, µs | 28.4; 26.2; 25.5 | 28.6; 27.9; 26.9 |
| The node's peak memory, MiB | 2,185; 1,918; 2,151 | 1,424; 1,140; 1,059 |

Members' exports are about five times slower ([the check](reviews/promises-under-faults.md)). Replacing the adaptive admission window by a fixed one made the `overload`
scenario's requests time out on a starved processor, so 91f3017 restored it for heavy flows.

## After the executors' tuning

Alternately on 16 other machines, for 120 s each, with 100 ms blocks for d329190 and 50 ms for 4bf4db5. The worst region's p99, in ms:

| Shape | d329190 | 4bf4db5 |
|---|--:|--:|
| `zipf` | 411 | 259 |
| `few-senders` | 261 | **311** |
| `bursts` | 563 | 556 |

`few-senders` got worse in this one pair, and was not traced. The run of d329190 may have missed its checkpoint, which explains the `zipf` row.

Executing a small block fell from about 9 to 5 ms, yet 25 minutes on a third set of machines gave 285 ms, against 251 ms over 21 minutes for 59eac50. Sets of machines
differ by more than the change: 604e341 gave 218 ms for 10 s on one of them. Most slow windows fell in minutes 19 and 20, when the payment window first expired
entries and 64 other machines of the same cluster were removed; the two causes were not separated.

Two things are worse than in that earlier run, and neither is explained. The node's memory was 1.8 GiB instead of 1.35, and still grew six minutes after the window was full.
Restarts took 9.5 and 13.6 s instead of 6.7, of which 6 s were the import. These machines return free memory to their host, which the executors' authors found to add
up to 10 s of page faults.

On 60 machines, a region's isolation and return gave 375 and 370 ms ([the changes](dissemination.md#a-returning-region-traced)). For 320 validators the simulator gives 482 ms.
