# Bug 1026: a correct implementation is recorded as contradicted

**Fixed** by [a replacement of the mechanism](../executor-programs-and-health.md). Only a build's own result contradicts it. `testing/system/governance/test_executor_health.py` has the scenario.
The rest of this page describes c2c08686.

Found by a model tester. 04284e4 has it too. Open: a partial fix was reverted.

**How it showed.** `flat` was faulty, `sharded` and `paged` restarted during the halt, and `flat` was patched. `/v1/halt` then listed `tree` as contradicted, and `swap --to tree` was refused.

**Cause.** During the restart, `tree` alone opposed `flat`. The node blames each side of a failed round that has no implementation in the certificate, and that certificate omitted `tree`.

**Reverted fix** (bc54118f). The failed rounds did not count against an implementation that agreed with a result with Q2 in a disputed round of the height, and opposed no such result.
Its code also exempted both sides if both results had Q2. That caused [bug 1049](1049-wrong-result-with-q2-is-not-contradicted.md), whose effect is worse, and the rule would have needed a second exception.
Not tried: to use only rounds in which a result has Q2. The node would then forget a faulty implementation that its validators left while another one was down.

**Test.** `test_bug_1026_correct_implementation_is_not_contradicted` is an expected failure in both cases.

## Open

- The correct implementation is blamed whether or not its result had Q2 in another disputed round (the test's `has_q2_round`). Votes do not identify a build, so a patched `flat` looks like one that was always right.
- If some validators swap and the others install a patch, the latter can list their patched build. By the code, a patch leaves the replaced build's failed rounds on record,
  and the certificate has too little of that implementation's stake for it to agree. `test_bug_1026_patched_build_is_not_contradicted_after_another_validator_swaps` is an expected failure.
  It failed in 8 of 8 runs, and passed in one control run in which all four `flat` validators installed the patch.

`swap --allow-contradicted` overrides the refusal.
