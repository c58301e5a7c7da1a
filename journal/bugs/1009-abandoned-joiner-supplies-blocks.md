# Bug 1009: a node that joined only on the abandoned branch passes that branch to an emptied validator

A model tester found it in 0611410e, the fix of bugs 994 and 995. It widens the open case of bug 963. 04284e4 was not run.

**How it shows.** A node joins as a validator on the abandoned branch, and keeps running on it, against the runbook. The kept branch lists it as an observer.
An emptied validator that started before the other validators committed the 34 abandoned blocks, and was still `syncing` 20 s after their start (4 of 4 attempts on one network).
It did not before 0611410e, without the join, or with the other validators running (0 of 4 each).

**Cause.** Up to `resolved_fork_height`, only validators are sources of blocks (F7). `verify_later_validator` accepts the peer's own transitions as proof, and these can be of the abandoned branch.

**Fix** (F7). For an emptied node, a peer's own transitions prove nothing. [Bug 963](963-abandoned-state-replaces-kept-branch.md) has the rule.

**Cost** (not measured). A single rotated holder of the kept branch (bug 994) looks the same as this joiner, so emptied validators need the runbook's `trusted_header` to sync from it.

**Test.** `testing/regressions/test_bug_1009_*`.
