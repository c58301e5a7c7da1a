# Bug 986: a standing swap away from a slow executor never ends, and halts the chain

The simulator found it, with seed 300182230 on 50419b25.

**How it showed** (simulated). A validator with 31% of the stake began a standing swap, because its correct executor was slower than its cross-check. Another implementation hung,
so standing votes no longer counted (SW1). The chain halted although three implementations were correct (P4).

**Cause.** SW2 ends the swap once the old primary's result is shared, but the node compared only results of the current round's block. The round ended as soon as the standing
vote had arrived, and each round has another block hash. The old primary's result came 0.2 to 0.5 s later, in every round.

**Fix** (SW2). During a standing swap, the node keeps the height's latest 1,024 values of the new primary and of other agreeing implementations, and compares the old primary's results with all of them.
The quorum rule is unchanged.

Not chosen, and not tried: to end the swap after each round without the agreement of SW1. A crashing executor is never contradicted, so every round with lost prevotes would then halt the chain for `after_ms`.
To compare the two results that each executor keeps covers one round of delay, and rounds can be 48 times shorter than the test's execution.

**Test.** `test_bug_986_result_of_an_earlier_round_ends_the_standing_swap` in `testing/simulator/tests/standing_swaps.rs`. It halted without the fix.

**Cost** (counted). At most 128 KiB per node, during a standing swap. At a height that outlasts one execution by a slow, correct primary, the swap now ends even if standing votes would count.
The node then waits for that executor, or for `after_ms` again (not measured).
