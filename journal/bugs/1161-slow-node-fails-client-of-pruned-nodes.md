# Bug 1161: one slow node fails a client whose trusted header or stored head is pruned

Found by a model tester. It is a regression of the fixes of [bug 1108](1108-one-pruned-node-hides-fork.md) and [bug 1115](1115-pruned-node-confirms-trusted-header.md).

**How it showed.** All nodes had pruned a client's stored head or verified trusted header. With one of four nodes delayed by 2 to 2.8 s, reads with a timeout of 3 s failed.

**Cause.** The client awaited the slow node up to three times under one deadline: for the trusted block, in the survey, and for the stored head's block.

**Fix.** Both libraries send the request for the trusted block to all nodes during the survey (K6). The request for the stored head's block at all nodes gets half of the remaining timeout (K3).

**Options.** The first change alone left 4 of 6 cases failing (measured). The short wait of K4 was not tried, because a slow node with the block would never be heard.

**Cost** (counted). No request. With a short timeout, a slow node's comparison stays due until a call has more time.

**Tests.** `test_bug_1161_*` in `testing/regressions`.
