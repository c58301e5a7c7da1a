# Bug 1101: A partitioned node fails the audit of an intact directory

Found by a model tester. It was a regression of the fix of bug 1059.

**How it showed.** The listed node was partitioned below `--trusted-header`. `audit` failed, and gave that node's height as the trusted header's.

**Cause.** The read without the barrier treated the node's stale head as the network's.

**Fix of the message.** If the block is above such a head, the barrier's error is the result.

**Test.** `test_bug_1101_*` in `testing/regressions`. It asserts the message, and the refusal is its expected failure.

**Cost** (by reading). The refusal can take one more timeout of 10 s.

## Open

The audit still fails. The first fix counted nodes that are unavailable below the trusted header's height as stopped.
That passed an abandoned branch ([bug 1121](1121-audit-passes-abandoned-branch-in-halt.md)), and was reverted.
