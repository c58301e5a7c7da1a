# Bug 1065: a cross-check without a program disables a validator's standing swap

A model tester found it on 913b5352.

**How it showed** (measured, 2 of 2 runs). One of eight operators swapped to a newly registered implementation. After a restart, two `flat` validators
selected it as their only cross-check, though they had no program for it. With a third one stopped, a bug of `flat` halted the chain despite the standing swaps.

**Cause.** `plan_executors` counted a cross-check as warm although it failed at every start. A dispute lacks Q1 or Q2, so C23 started no other.

**Fix.** A cross-check that has failed, and whose program the node's check reports as unusable, does not count as warm. Either event requests a new plan.
The failed one is still restarted, so its alert lasts until the operator installs the program.
[Bug 1112](1112-crashing-cross-check-disables-standing-swap.md) replaced that condition with a count of failures.

**Options** (not built). Skipping unusable candidates would also act on a check that only takes over 0.5 s, so load would change the validators' spread.
Not counting any failed cross-check would add an executor at each crash.

**Cost** (by reading, not measured). Once the program works, the node runs one more cross-check than it needs, until its restart.

**Test.** `testing/system/executors/test_standing_swap_with_unusable_cross_check.py`. Without the fix, its transfer had no result.
