# Bug 1047: The workaround for bug 1031 can install the abandoned branch

Found by a model tester. Open: no fix was tried.

**How it showed.** With the runbook's workaround for bug 1031, emptied validators can install the abandoned branch from a listed, pruned observer that still runs on it, and lose confirmed payments.

**Cause** (by reading). Without `resolved_fork_height`, `BranchFilter::accepts_header` accepts any observer's checkpoint. `trusted_header` restricts the peers only until the replica starts.

**Options.** List only observers of the kept branch in `network.observers_file` during the workaround (passed in the tester's one run).

**Test.** None yet.
