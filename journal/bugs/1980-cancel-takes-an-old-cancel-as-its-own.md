# Bug 1980: `pay --cancel` takes an earlier cancel as its own

Found by a model tester. It is fixed.

**How it showed** (measured). A row was cancelled, and a second machine's `--retry-rejected` was delayed. A third machine ran `--cancel`, while one listed node denied the batch record and the other dropped the first lookups.
It reported the row as `rejected`, after which the member guide allows paying it in another way. The retry then settled the row. With two honest nodes, the retry paid nothing.

**Cause.** The fix of [1340](1340-second-cancel-misses-running-retry.md) needs a cancel from the run's own request. The run counts every answer to a submission as that, but a submission also returns an old receipt, and the lookups before it prove no absence.

**Fix.** The run first sends an order that changes nothing, under a random reference. A cancel counts only above that receipt's height, which no old answer can fake. That costs one block.
The alternative was to count a cancel only in an attempt that the run has started. It would cancel each open row twice.

**Test.** `test_bug_1980_*` in `testing/system/payments/test_cancel_with_hidden_attempt.py`.
