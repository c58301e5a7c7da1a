# Bug 1047: The workaround for bug 1031 can install the abandoned branch

Found by a model tester. It was a regression of the runbook (4504e1c4). Closed by removing that advice; the code is unchanged.

**How it showed.** With the runbook's workaround for bug 1031, emptied validators can install the abandoned branch from a listed, pruned observer that still runs on it, and lose confirmed payments.

**Cause** (by reading). Without `resolved_fork_height`, `BranchFilter::accepts_header` accepts any observer's checkpoint. `trusted_header` restricts the peers only until the replica starts.

**Fix.** The runbook again sets `resolved_fork_height` on every node before the start, without exception. An operator who omits it, against the runbook, can still lose payments this way.

**Options.** Keep the workaround, and list only observers of the kept branch in `network.observers_file` during it (passed in the tester's one run). Rejected: one wrong entry would lose payments, and F7 exists for an observer that the operator has missed.

**Cost.** The halt of [bug 1031](1031-pruned-observer-cannot-supply-kept-branch.md) has no documented recovery.

**Test.** None, because only documentation changed. In the tester's scenario without the workaround, the validators stay at height 0.
