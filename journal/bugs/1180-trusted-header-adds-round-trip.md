# Bug 1180: the first command with a trusted header fails at a latency of 2 to 2.5 s

**Fixed** under rule version 4 by the [accumulator](../accumulator.md). The check of the head's parent is gone. The test is `testing/system/recovery/test_ancestry_after_pruning.py`. The rest of this file describes the earlier state.

Found by a model tester. It is a regression of the fix of [bug 1159](1159-stored-head-overrides-trusted-header.md).

**How it shows** (measured). With an empty state directory and one node behind a delay of 2 to 2.4 s, `verify --trusted-header` of a later receipt exited with 1 in 5 of 5 runs. `header` fails too.
A second run with the same state directory passed in 2 of 2. At a delay of 2.7 s, earlier versions fail too.

**Cause** (from a proxy's log). Five sequential requests share one timeout of 10 s. There were four before that fix.

**Options** (not tried, for lack of time). Skip the check of bug 1159 if one node has served both the trusted block and the head, or run it concurrently with `compare_ancestors`.

**Test.** `test_bug_1180_*` in `testing/regressions`. Its slow case is expected to fail.
