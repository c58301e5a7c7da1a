# Bug 304

Found in 04284e4 by a model tester. Missing blocks at the start of a volume were skipped and never archived.

**Cause.** Only a gap inside a volume caused a wait.

**Fix.** No volume is released above a required gap until an hour has passed without progress, or every validator and connected peer lacks the block. Skipping counts as an archive error.

**Cost.** Pruning can wait an hour. Speed was not measured.

**Test.** `test_bug_304_*`. It failed with the fix removed.
