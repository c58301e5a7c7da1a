# Bug 1025: a result without outputs ends a standing swap

Found by a model tester. 04284e4 has it too.

**How it showed.** `flat` returned a wrong root only with `with_outputs = 1`. Its validators began and ended their standing swaps 16 times in 40 s, and no block was finalized (measured by the tester).

**Cause.** The old primary executed without outputs, like any cross-check. Its correct result ended the swap, and as the primary it was wrong again.

**Fix** (SW2). During a standing swap, the old primary executes with outputs, until a certificate contradicts it.
Not tried: to request outputs only after a shared result without them. That adds a state, and doubles the time until a slow, correct primary returns (bug 986).

**Test.** `test_result_without_outputs_ends_no_standing_swap` failed without the fix.

**Cost** (counted, not measured). In that period, each block's outputs are produced and checked twice. If a second, different result passes the check last, the commit computes its state update again.
