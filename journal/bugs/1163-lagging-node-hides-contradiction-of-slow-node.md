# Bug 1163: in a halt, a node below the fork hides a slower node's contradiction from `audit`

Found by a model tester. It was a regression of the second fix of [bug 1101](1101-partitioned-node-fails-audit-with-trusted-header.md).

**How it showed.** One listed node was partitioned below the fork. The other was on the kept branch, with a latency of 3 s. The abandoned branch passed up to its `--trusted-header`.

**Cause.** The audit passes if the nodes' head is an ancestor of the trusted header. That head came from a survey that had ended before the slow node's answer.

**Fix.** Before it passes, the audit requests each listed node's status, with a timeout of 10 s. Every reported head must be such an ancestor, and an error code fails the audit.

**Cost** (counted). One status request to each node. The heads are unverified, so one lying node can fail an audit whose nodes are behind the trusted header. It cannot make one pass.

**Test.** `test_bug_1163_*` in `testing/regressions`.
