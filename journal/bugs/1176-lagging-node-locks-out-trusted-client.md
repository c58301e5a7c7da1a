# Bug 1176: one lagging node fails every call of a client whose verified trusted header the other nodes have pruned

Found by a model tester. It was a regression of the fix of [bug 1159](1159-stored-head-overrides-trusted-header.md).

**How it showed.** A partitioned node still served the trusted block. The other three had pruned it and the client's stored head. Every call failed, although the client had a valid record.

**Cause.** The served block and the uncompared head made the client require one node with both that block and the head's parent. No node had both.

**Fix.** In that case both libraries apply the rules 1 to 3 of K6 to the answers of the nodes that have the head's parent.

**Cost** (counted). In that case only, two requests to each listed node, which wait for at most half of the step's remaining timeout.

**Limit.** A node below the stored head may be lagging or on a shorter branch. If the others have pruned the blocks that would show which, the record suffices, as it does without that node.

**Test.** `test_bug_1176_*` in `testing/regressions`.
