# Bug 1004: a fork is not reported if every peer has rotated its key (open)

A model tester found it while testing the fix of bug 985. 04284e4 has it too.

**How it showed.** All three validators of the longer branch had rotated their keys. The validator on the shorter branch exited with "set trusted_header" and without `fork.json`.

**Cause** (by reading). That node knows none of the new keys. It sends them no message (N17), and accepts only their status (N18), so no comparison (F1) starts.

**Why it is open.** The node stops in either case, so only the report is missing.

| Option | Result |
|---|---|
| Answer a higher head from a peer that is no validator with the own head | Implemented and reverted. The test still failed in 3 of 3 runs |
| Exchange chain messages with unknown keys | Not tried. It changes the access rules N17 and N18 |
| Build `fork.json` from the conflict that `watch_conflicts` finds | Not tried. It is the one to try, because that task already detects the fork |

**Test.** `test_bug_1004_*` in `testing/regressions/test_bug_985_fork_with_different_memberships.py`, marked as expected to fail.
