# Bug 1111: below `resolved_fork_height`, a disk loss halts the chain although all validators run

**Closed by the [restart manifest](../restart-manifest.md).** After a restart, no setting remains, so a disk loss is an ordinary one.
The text below describes the earlier design, whose rules F5 to F8 and tests are gone.

A model tester found it in 5c7ee2a3, the fix of [bug 1081](1081-disk-loss-below-fork-height-halts.md). It is a regression against 04284e4, presumably of 2a480e97. **It is open.**

**How it shows** (measured, 2 of 2 runs each). After one key rotation, the validator with 62% loses its disk, or has no backup in a restore of all. Or two of four equal validators lose their disks.
The chain halts. The current head as `trusted_header` ended each halt, with the correct balance.

**Cause** (by reading). `list_head_holders` requires every other key of the emptied node's obsolete membership, and a rotated key never connects. With two emptied nodes, the only head that all others have is the other emptied node's.

**Why it stays.** F7 infers the kept branch from the peers' heads, and each case would be a further exception to that rule. No code was tried.

**The mechanism that would replace the rule** (by reasoning). The operator's `trusted_header` alone decides the branch. An emptied node takes only what hashes link to that header, and afterwards any certified descendant, from any peer.
Without a header it takes nothing up to `resolved_fork_height`. That deletes the three tests of a peer's head: a supermajority, all other validators, and growth.

The header must be later than the last common block. The node cannot check that today, because `resolved_fork_height` is only an upper bound, and the released runbook leaves an earlier header in the configuration.
So the fork procedure must record the header together with that height, and the node must reject the height alone.

| Bug | Effect |
|---|---|
| 963 | Closed for emptied nodes. Rejecting the height alone also closes the open case of a node with only common blocks. A header from before the fork would reopen the fixed cases |
| 1009 | Stays fixed, because the joiner's blocks do not descend from the header. A header from before the fork would reopen it |
| 1030 | Unchanged. The header decides the branch, but not where it ends, so F8 and its open case stay |
| 1081, 1111 | Closed, also with an absent validator, if a third of the stake is intact (F8). A restore of all with a missing backup would need a header, unlike in 04284e4 |
| 1082 | Stays open. The node syncs, but F8 still prevents its vote |
| 1083 | Closed, with its open case, because no clock or stated head selects the branch |

Its cost is an upgrade step for each configuration with `resolved_fork_height`, and that manual step in a restore.

**Test.** `test_bug_1111_*` in `testing/regressions` are expected failures, for the disk losses but not the restore. They also require that the current header ends the halt.
