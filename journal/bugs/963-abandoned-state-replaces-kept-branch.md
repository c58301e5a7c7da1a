# Bug 963: validators install the state of a fork's abandoned branch, and lose confirmed payments

A model tester found it on ad3e0e24, in the fixes of bugs 894 and 943.

**How it showed.** After the fork procedure kept the shorter branch, an observer or a restored validator offered a state of the abandoned one. During a halt the validators installed it, or exited.

**Cause.** A state sync checked the stored history against `resolved_fork_height`, but not the offered state, whose certificate is as ambiguous.

**Fix.** Up to that height, a node ignores an offer that is not from a validator, or whose block time is not later than its own state's (F7). Block times increase along a chain, so the second kind cannot descend from that state.
Once the kept branch has one new block, it is newer than the whole abandoned one. The same comparison reports a fork above that height (bug 942). Block sync ignores observers up to that height too.

| Option, compared by reasoning | Result |
|---|---|
| Require offers from a third of the stake | The restored validator had 62% |
| Require offers from a supermajority | A validator with over a third of the stake could never sync, and the chain needs it |
| Require a hash link to the head | A correct node could not sync if its peers had pruned the headers |
| **Compare block times, and ignore observers** | Chosen. It refuses no validator's state of the node's own chain |

**Cost** (not measured). Up to `resolved_fork_height`, an observer is no source of states or blocks.

**Open.** A node that has no block newer than the abandoned branch, such as an emptied one, can still take that branch from a *validator* that runs on it, against steps 4 and 5 of the runbook.
F5 keeps it from answering, unless a supermajority is on that branch. That case is an expected failure. A fix needs a setting that names a block of the kept branch.
[Bug 1009](1009-abandoned-joiner-supplies-blocks.md) extends the case to a node that joined only on the abandoned branch.

**Tests.** `test_bug_963_*` in `testing/regressions` and `crates/replica/src/block_sync/tests.rs`.
