# Bug 1031: a pruned observer cannot supply a fork's kept branch

A model tester found it on f8976d08. It is a regression from 04284e4; by reading, the fix of bug 963 caused it.

**How it shows.** Only an observer that has pruned block 1 has the kept branch. The emptied validators stay at height 0, despite a `trusted_header`. No data is lost.

**Cause.** F7 rejects an observer's checkpoint up to `resolved_fork_height`, also if that observer has supplied the trusted header. Only block sync from height 1 remains.

**Fix** (F7, Y11). Any peer may supply a checkpoint up to the trusted height, which hashes must link to the trusted header ([bug 1000](1000-damaged-node-waits-for-own-header.md)). An observer's higher checkpoint stays excluded,
so a header from before the fork does not reopen bug 963. An earlier workaround in the runbook could lose payments ([bug 1047](1047-fork-workaround-installs-abandoned-branch.md)).

**Test.** `test_bug_1031_pruned_observer_supplies_the_branch_of_the_trusted_header`.

**Cost.** That of bug 1000.
