# Bug 963: validators install the state of a fork's abandoned branch, and lose confirmed payments

**Closed by the [restart manifest](../restart-manifest.md).** A node runs only on the manifest's base or its descendants (F9).
The text below describes the earlier design, whose rules F5 to F8 and tests are gone.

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

**Second fix** (F7). An emptied node took the abandoned branch from a validator that still ran on it. It now syncs only from validators whose head is newer than its start or is held by a supermajority, or by hashes from its trusted header.
And before the kept branch's first new block, validators installed a newer abandoned state, because they confirmed each other's stored header. A third of the stake must now supply the state's header too, or hashes must link both.
Otherwise the node discards the state. Exiting instead would let one validator stop all others, with the advice to delete the kept branch.

**Its cost** (not measured). In a halt below `resolved_fork_height`, an emptied node needs `trusted_header` unless its peers have over two thirds of the stake.
Lagging validators whose head a smaller holder has pruned need an empty `data_dir`.

**Open.** A node with only blocks from before the fork, and without `trusted_header`, can still take the abandoned blocks from a validator that runs on them. That case is an expected failure.
The rule for emptied nodes would halt a restore of all validators, in which the others must sync from the one with the newest backup.
Bugs [1081](1081-disk-loss-below-fork-height-halts.md) and [1083](1083-slow-clock-accepts-abandoned-branch.md) changed the rule for emptied nodes, and the latter names a further open case.

**Tests.** `test_bug_963_*` in `testing/regressions` and `crates/protocol/replica/src/block_sync/tests.rs`.
