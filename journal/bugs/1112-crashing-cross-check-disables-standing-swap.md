# Bug 1112: a cross-check that crashes at every import disables a validator's standing swap

A model tester found it as a remaining case of [bug 1065](1065-unusable-cross-check-disables-standing-swap.md). **It is open.**

**How it showed** (measured, 2 of 2 runs). `tree` completed its handshake, and exited at each import. After 45 s, two `flat` validators still had no other cross-check.
With a third one stopped, a bug of `flat` halted the chain despite the standing swaps.

**Cause.** The program check tests only the handshake, so `plan_executors` counted that cross-check as warm, whatever its `failure_count`.

**Test.** The `import` case of `test_bug_1065_1112_*` in `testing/regressions` is an expected failure.
