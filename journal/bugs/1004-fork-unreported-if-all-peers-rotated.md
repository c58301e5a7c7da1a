# Bug 1004: a fork is not reported if every peer has rotated its key

A model tester found it while testing the fix of bug 985. 04284e4 has it too.

**How it showed.** All three validators of the longer branch had rotated their keys. The validator on the shorter branch exited with "set trusted_header" and without `fork.json`.

**Cause** (by reading). That node knows none of the new keys. It sends them no message (N17), and accepts only their status (N18), so no comparison (F1) starts.

**Fix** (F4, Y12). The comparison of digests already found the conflict. A validator now writes `fork.json` from its certificates, and restarts its replica, which reports `forked`.

| Option | Result |
|---|---|
| Answer a higher head from a peer that is no validator with the own head | Implemented and reverted. The test still failed in 3 of 3 runs |
| Exchange chain messages with unknown keys | Not tried. It changes the access rules N17 and N18 |
| **Build `fork.json` from the conflict that `watch_conflicts` finds** | Chosen |

**Limits.** An observer still exits with "set trusted_header", since it may just have joined a history of former keys.
The rotated peers continue, as F3 requires: to them, former keys have signed the other branch.

**Cost** (counted). The ledger opens once more at such a fork.

**Test.** `test_bug_1004_*` in `testing/system/recovery/test_fork_with_different_memberships.py`.
