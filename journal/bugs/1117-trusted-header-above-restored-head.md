# Bug 1117: A trusted header above a restored chain's head overrides the listed nodes

A model tester found it. It is a remaining case of [bug 1098](1098-stale-trusted-header-overrides-listed-nodes.md).

**How it showed** (measured). After a restore, the chain was below height 700. `audit --to-height=100` with the abandoned header 1,024 passed the abandoned branch,
although the listed nodes served another block 100 (2 of 2 runs). With the abandoned header 120 it failed.
For a store with both branches it is a regression: 913b5352 failed that audit in both runs, and 04284e4 in one. All three pass a store with only the abandoned branch.

**Cause** (by reading). `check_node_agreement` requests only the trusted height, and takes `height_not_reached` for an outage. `check_other_branch` also examines only that height, where the store has one branch.

**Fix.** The rule of [bug 1039](1039-audit-passes-abandoned-branch-with-pruned-nodes.md#the-last-case). Nodes below the trusted header fail the audit, unless their head is its ancestor. `check_other_branch` is deleted.

**Cost** (counted). One more request for the nodes' head, and one read of each block between it and the trusted header.

**Test.** `test_bug_1117_abandoned_trusted_header_above_the_head_fails` (extended).
