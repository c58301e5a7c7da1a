# Bug 1100: A store outage hides a branch that contradicts the trusted header

Found by a model tester. It was a regression of the fix of bug 1077.

**How it showed.** After a fork, one listed node lost its archive store. Both clients then accepted balances of the branch that lacks their trusted header.

**Cause.** That node's `overloaded` let the client use its record of an earlier check, which says nothing about the nodes' current branch.

**Fix.** That fix is undone. A later one for [bug 1077](1077-store-outage-stops-clients-with-trusted-header.md) requires a compared stored head.

**Options.** Using the record only after every listed node has failed still accepts the other branch if they share a store. It was not run.

**Test.** `test_bug_1100_*` in `testing/regressions`, for the command and the SDK.

**Cost.** Bug 1077.
