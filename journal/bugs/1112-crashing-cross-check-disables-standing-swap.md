# Bug 1112: a cross-check that crashes at every import disables a validator's standing swap

A model tester found it as a remaining case of [bug 1065](1065-unusable-cross-check-disables-standing-swap.md).

**How it showed** (measured, 2 of 2 runs). `tree` completed its handshake, and exited at each import. After 45 s, two `flat` validators still had no other cross-check.
With a third one stopped, a bug of `flat` halted the chain despite the standing swaps.

**Cause.** The program check tests only the handshake, so `plan_executors` counted that cross-check as warm, whatever its `failure_count`.

**Fix** (C22). A cross-check with three failures since its last result does not count as warm, and the third requests a new plan.
That replaces the condition of bug 1065, so the plan no longer depends on the program check.

**Options** (not built). Keeping both conditions would only save two restart delays, 0.75 s in all. A limit of one failure would add an executor at each crash.

**Cost** (by reading, not measured). The added cross-check runs until the node restarts. If a common cause, such as a lack of memory, makes each cross-check fail three times,
the node starts every registered implementation, and keeps them.

**Test.** The `import` case of `test_bug_1065_1112_*` in `testing/system/executors/test_standing_swap_with_unusable_cross_check.py`. Without the fix, its transfer had no result.
