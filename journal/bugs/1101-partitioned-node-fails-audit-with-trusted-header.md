# Bug 1101: A partitioned node fails the audit of an intact directory

Found by a model tester. It was a regression of the fix of bug 1059.

**How it showed.** The listed node was partitioned below `--trusted-header`. `audit` failed, and gave that node's height as the trusted header's.

**Cause.** The read without the barrier treated the node's stale head as the network's.

**Fix.** If the block is above such a head, the barrier's error is the result. Nodes that are unavailable below the trusted header's height count as stopped.
A block above a head that has reached that height is still refused, now with the barrier's error, because the chain may have halted there.

**Test.** `test_bug_1101_*` in `testing/regressions`.

**Cost** (by reading). That refusal can take one more timeout of 10 s.
