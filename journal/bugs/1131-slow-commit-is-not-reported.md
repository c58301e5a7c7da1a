# Bug 1131: nothing names a primary executor that is slow in `commit`

A model tester found it as a remaining case of bug 1074.

**How it showed** (measured, 2 of 2 runs). With 1 s blocks, a primary took 3 or 4 s for each `commit` and slowed the chain. `qledger_executor_slow` was 0, and `problem` was null.

**Cause.** Only the step `execute` was sampled, although the next execution waits for the commit.

**Fix.** Each sample includes the commit since the previous execution. It already included a discard. There is no cost.

**Options** (by reasoning). Adding `apply` too would blame the executor of a node that catches up, because one write set can cover many blocks.

**Test.** `testing/system/executors/test_slow_commit_reporting.py`. It failed without the fix.
