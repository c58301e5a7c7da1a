# Bug 958: a node that missed the upgrade serves an earlier `pay`

A model tester found it on de1fbb3d. A validator was cut off before the upgrade to rule version 3. Another machine paid a row of 750, and `pay` of 04284e4 paid its version of 700 through that validator.

**Cause.** The refusals of bugs 107 and 921 read the node's own rule version. A lookup with `min_height` and a submission passed no read barrier.

**Fix.** Before rule version 3, an earlier client's lookup or submission of a unique body passes a barrier first. An observer that few validators list passes it through a relay ([bug 944](944-observer-of-one-validator-refuses-submissions.md)).

| Option, by argument | Result |
|---|---|
| A barrier only for submissions | Admits a row that a stale lookup allowed, if its `unused_through` came from a node that has the upgrade |
| Refuse earlier clients from rule version 2 on | Stops every member's commands as soon as the nodes are upgraded |
| **A barrier for both** | Chosen |

**Test.** `testing/regressions/test_bug_958_*`.

**Cost.** Until the upgrade, each such request takes one more round trip (not measured), and fails with `partitioned` while the node reaches no supermajority.

**Limits.** A body that a node admitted before the upgrade was final can settle after it. That is the open case of bug 107 under rule version 2.
