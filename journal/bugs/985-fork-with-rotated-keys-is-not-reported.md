# Bug 985: a node exits with "set trusted_header" instead of reporting a fork

A model tester found it, after a fork whose branches had different memberships.

**How it showed.** One branch rotated the key of 62% of the stake. The validator on the other branch exited without `fork.json` in 4 of 8 runs. With changed stakes alone, all nodes reported `forked`.

**Cause.** Either side can receive the last certificate of the bisection (F2). The side with the new keys ignores it (F3), and sent nothing back. So the other side never got a certificate that it could verify.

**Fix** (F2). That receiver replies with its own certificate of the height. The reply is marked as the last message, so two nodes that both ignore it do not loop.

**Limit.** The nodes with the new keys continue, because former keys must not stop a network. They do not always raise `QledgerConflictingHistory`: in the runs of bug 1004, only a node with an unchanged key counted a conflict.

**Tests.** `test_bug_985_*` in `crates/protocol/replica/src/fork_detector/tests.rs`, which is deterministic, and in `testing/system/recovery/test_fork_with_different_memberships.py`. Both failed without the fix.

**Cost** (counted). One more message for each such bisection.
