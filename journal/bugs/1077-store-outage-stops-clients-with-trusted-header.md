# Bug 1077 (open): An archive outage stops clients with an archived trusted header

Found by a model tester. It is a remaining case of bug 521.

**How it shows.** While the nodes' archive store is unavailable, new payments of clients that have already verified their trusted header end as unknown.

**Cause.** Each new process requests that block, and uses its record of the check only after `history_unavailable` or for a retired epoch.

**Options.** Using the record after `overloaded` passed the test, and was undone because of [bug 1100](1100-store-outage-hides-other-branch.md).
Skipping the request whenever a record exists also passed it, and has the same defect.

**Test.** `test_bug_1077_*` in `testing/regressions`, which is expected to fail.
