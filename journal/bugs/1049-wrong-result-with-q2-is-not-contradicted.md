# Bug 1049: implementations whose wrong result had Q2 are not recorded as contradicted

Found by a model tester. A regression of the partial fix of [bug 1026](1026-correct-implementation-marked-contradicted.md) (bc54118f). No release has it.

**How it showed.** With `min_implementations` 2, `flat` and `sharded` returned the same wrong root. After swaps had ended the halt, no node listed `flat` as contradicted. `swap --to flat` was accepted, and finality halted again (3 of 3 runs by the tester).

**Cause.** That fix exempted an implementation that had agreed with a result with Q2. Here both results had Q2, so the wrong one's implementations were exempt too.

**Fix.** The exemption is reverted.
Not tried: to end the exemption if the opposing result has Q2 too. That is a second exception to the rule, and two cases of bug 1026 would still be open.

**Test.** `test_bug_1049_wrong_result_with_q2_is_contradicted` failed without the revert.

**Cost.** The fixed case of bug 1026 is open again. Its effect is a refused swap, which `--allow-contradicted` overrides. Speed was not measured.
