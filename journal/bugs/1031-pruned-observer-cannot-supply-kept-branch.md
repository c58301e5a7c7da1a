# Bug 1031: a pruned observer cannot supply a fork's kept branch

**Open.** A model tester found it on f8976d08. It is a regression from 04284e4; by reading, the fix of bug 963 caused it.

**How it shows.** Only an observer that has pruned block 1 has the kept branch. The emptied validators stay at height 0, despite a `trusted_header`. No data is lost.

**Cause.** F7 rejects an observer's checkpoint up to `resolved_fork_height`, also if that observer has supplied the trusted header. Only block sync from height 1 remains.

**Why it is open.** No fix was tried. It must accept the checkpoint only if headers link it to the trusted one, and a header from before the fork must not reopen bug 963.

**Withdrawn workaround.** The runbook of 4504e1c4 started the emptied validators without `resolved_fork_height`, and set it after the sync. That can lose confirmed payments ([bug 1047](1047-fork-workaround-installs-abandoned-branch.md)), which is worse than this halt, so the advice was removed.

**Test.** `test_bug_1031_pruned_observer_supplies_the_branch_of_the_trusted_header` is an expected failure. It also requires that the validators sync without `resolved_fork_height`, which shows that the observer's data is intact. No node in that test has an abandoned branch.
