# Block time

## Problem

A time was accepted within 10 s of the clock, or once a third of the stake had prevoted on it. A disputed block kept its time.
`testing/simulator/tests/scripted_faults.rs` reproduces the results (simulated):

| Fault | Before | Now |
|---|---|---|
| 35% of the stake steps +3,600 s, and back | no block in the following 105 s | no time over 0.25 s ahead; blocks resume |
| All clocks step +3,600 s, and back | no block in the following 114 s | blocks continue |
| 20% of the stake at +9 s | a block 8,983 ms ahead | at most 250 ms |
| A dispute of 25 s | a block 25,621 ms old | under 1,500 ms |

## Options

| Option | Result |
|---|---|
| Only drop the exception for a third | Ends the halt, but +9 s is within the tolerance, and still rejects transfers early |
| A fixed window of 1 s | A required validator that is 2 s off halts the chain, which it did not before |
| A window that grows with the round, as in CometBFT | A dispute has many rounds, so the window would be widest when the halt ends |
| The median of the voters' clocks | Changes the signed vote, whose signatures are on chain |
| **0.25 s ahead, three timeouts behind** | Chosen. A validator waits until its clock reaches an early block. Timeouts grow after a clock failure, but not in a deadlocked dispute |

The cost: while a required validator's clock is wrong, each block waits for about that offset. Before, an offset under 10 s cost nothing.

## Wrong guesses

With 62% of the stake at -3 s, only 7 blocks were finalized in a run with 30 s of skew. The timeout shrank at every height, and cost
a failed round to grow again. Keeping it on the validator that saw the offset changed nothing: the correct validators saw none,
shrank theirs, and ended the round first. The timeout now shrinks only after a round that would have fit the shorter one.
