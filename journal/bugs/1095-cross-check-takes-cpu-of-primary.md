# Bug 1095 (open): a faulty cross-check takes CPU time from its node and the primary

A model tester inferred it in a [check of the fault model](../reviews/fault-model-arguments.md), and a model-written test showed it.

**How it shows** (measured, 1 run). On one core, six busy processes of a cross-check got 4.22 s of CPU time, and one of the primary 0.70 s. The effect on finality was not measured.

**Cause.** The sandbox limits an executor's runnable threads, but each has the weight of any other thread.

**Possible fix** (not tried). A control group per executor needs a delegated subtree. A lower priority would also slow honest cross-checks, which finality can need (Q3),
and an unprivileged node cannot undo it when a swap promotes one ([options](../executor-resources.md)).

**Test.** `testing/regressions/test_bug_1095_*`, which is expected to fail.
