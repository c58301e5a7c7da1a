# Bug 1115: one pruned listed node hides a branch that contradicts the trusted header

A model suspected it during the fix of [bug 1100](1100-store-outage-hides-other-branch.md), and a model-written test showed it on f57c140a.

**How it shows** (measured). A client has verified a trusted header. After a fork it reads from a node of the other branch that has pruned that height, which replaces its stored head.
It then lists that node first, and three that serve another block at that height. The command and the SDK returned a balance in 3 of 3 runs each. Without the pruned node, both refused in every run.

**Cause** (by reading). `fetch_trusted_header` accepts the record of the earlier check after the first `history_unavailable` (K6), and asks no other node.
That record says nothing about the nodes' current branch.

**Fix.** As for [bug 1108](1108-one-pruned-node-hides-fork.md), both libraries then ask every listed node (K6). If none serves the block, another block at that height fails the call.
That block needs a valid certificate, or one faulty node could lock out the clients of pruned nodes.

**Limit.** If all answering nodes have pruned the block, the record still suffices (bug 521).

**Cost** (counted). While the first node lacks the block, each new process sends one more request to each listed node, and waits up to 3 s for a slow one. A more recent trusted header avoids that.

**Tests.** `test_bug_1115_*` in `testing/regressions/test_bug_1108_pruned_node_hides_fork.py`. They delete the uncompared head, which would reveal the fork too.
