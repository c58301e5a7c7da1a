# Bug 1158: an archive outage makes a client accept a branch that lacks its trusted header

Found by a model tester, in the fixes of [bug 1077](1077-store-outage-stops-clients-with-trusted-header.md) and [bug 1108](1108-one-pruned-node-hides-fork.md).

**How it showed.** After a fork, a client returned a balance of the branch without its trusted header, while that branch's node had an archive outage. Either another listed node served the header,
or the state directory had a record of the header and a head of the other branch.

**Cause.** The first case is [bug 1159](1159-stored-head-overrides-trusted-header.md). In the second, the record was written before the survey, and so also if that failed. It also outlived the removal of `head.jsonl`.

**Fix.** Both libraries write the record after the check of bug 1159, once the head is stored. They delete it if `head.jsonl` is missing, and when they save a conflict.

**Options.** Undoing the fix of bug 1077 would leave the first case, and the same wrong record for a pruned block.

**Limit.** A record that an earlier release wrote has had no such check.

**Cost** (counted). After a conflict, a trusted header that all listed nodes have pruned must be replaced with a more recent one.

**Tests.** `test_bug_1158_*` in `testing/regressions`.
