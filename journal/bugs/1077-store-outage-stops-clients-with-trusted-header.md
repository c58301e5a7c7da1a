# Bug 1077: An archive outage stops clients with an archived trusted header

Found by a model tester. It is a remaining case of bug 521.

**How it showed.** While the nodes' archive store was unavailable, new payments of clients that had already verified their trusted header ended as unknown.

**Cause.** Each new process requested that block, and used its record of the check only after `history_unavailable` or for a retired epoch.

**Fix.** Both libraries also use the record after `overloaded` (K6). Without a record, that error names the trusted header.

**Options.** Skipping the request whenever a record exists also passed the test. It was dropped, because the request exposes a node on another branch.

**Limit.** If the store hangs, the client still waits for a node's error.

**Test.** `test_bug_1077_*` in `testing/regressions`, for the command and the SDK.

**Cost** (counted). No further request.
