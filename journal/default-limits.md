# Default limits for 100,000 transfers/s

**Problem.** Half of `window_limit` per lifetime is the sustained rate, which was 32,768/s. The target is 100,000/s, 180,000/s for five minutes, and 400M accounts in 28 GiB.
All figures here are calculated.

The accounts, the node's tree and the executors' branch roots take about 23.6 GiB at 400M. A hash of the window costs 26 bytes in each of two executors, and about 30 in the node's index and mapped checkpoint.

| Option | Sustained | Window at 100,000/s | At the limit | Result |
|---|--:|--:|--:|---|
| 1,024 s and 2^28 | 131,072/s | 7.8 GiB | 20 GiB | Does not fit |
| 1,024 s and 2^27, without the burst pool | 131,072/s | 7.8 GiB | 10 GiB | Does not fit. A flood could also force the floor up, and shorten everyone's lifetime |
| 600 s and 2^27 | 111,848/s | 4.6 GiB | 10 GiB | At the limit of the budget, and a burst exceeds 32 GiB |
| **300 s and 2^26** | 111,848/s | 2.3 GiB | 5.1 GiB | The worst case is unchanged |

The pool of 33.5M covers the peak, which takes 20.4M, or the backlog of a halt of five minutes at the full rate.

**A wrong guess:** that the lifetime alone sets the rate. The pool refills by height, over at least 1,024 heights, so one-second blocks still sustained 32,768/s. That minimum came from the replay window,
and is 256 under version 4.

**The cost** is that an order must be submitted within 5 minutes of its creation time instead of 17. A halt does not use that time (V41), and an order that is signed ahead names its intended start.
In return, a proof of absence exists after 5 minutes. The lanes' rate quota follows the limits, so it rises by the same factor of 3.4.
