# Bug 1101: A partitioned node fails the audit of an intact directory

Found by a model tester. It was a regression of the fix of bug 1059.

**How it showed.** The listed node was partitioned below `--trusted-header`. `audit` failed, and gave that node's height as the trusted header's.

**Cause.** The read without the barrier treated the node's stale head as the network's.

**Fix of the message.** If the block is above such a head, the barrier's error is the result.

**Test.** `testing/system/audit/test_audit_with_partitioned_node.py`. It asserts the message, and the pass up to the trusted header.

**Cost** (by reading). The refusal can take one more timeout of 10 s.

## The refusal

The first fix counted nodes that are unavailable below the trusted header's height as stopped.
That passed an abandoned branch ([bug 1121](1121-audit-passes-abandoned-branch-in-halt.md)), and was reverted.

**Fix.** If the nodes' head is an ancestor of the trusted header, they contradict nothing, and the audit passes up to that header. It warns that it omits the later heights, and fails if `--to-height` requires them.

**Options** (by reading). Passing the later blocks on their certificates would pass a branch that was abandoned above the trusted header.

**Cost** (counted). The range that contains the trusted header is executed again. For a data directory, that is the whole history.
