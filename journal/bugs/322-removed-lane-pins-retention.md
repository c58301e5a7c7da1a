# Bug 322

Found in 04284e4 by a model tester. A node that missed a validator's removal never deleted a batch segment again.

**Cause.** The removed lane's batches stayed unfinalized in the batch log.

**Fix.** Opening the log retires the batches of removed validators and former keys.

**Cost.** None. Speed was not measured.

**Test.** `test_bug_322_*`. The one in `testing/regressions` failed on 04284e4.
