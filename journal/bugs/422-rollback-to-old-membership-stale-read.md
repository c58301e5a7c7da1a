# Bug 422: rolled-back validators of an old membership confirm a stale read

**Open, without a fix in the protocol.** A model tester found it on 04284e4. Three validators with 80% of the stake were saved, lost most of their share, and were rolled back against the guide while the fourth was down. They answered from the old height, and forked.

**Why no fix exists.** Take two runs. In the first, the three stop at the snapshot, the fourth dies, and the three start a minute later. In the second, the chain continues for that minute, and then the snapshots are restored. The three have the same bytes, inodes, clocks and messages in both. They form a quorum, so P4 requires them to resume in the first run, and they must then do the same in the second.

**Options considered.**

| Option | Why it fails |
|---|---|
| Wait longer for the absent validator | It may be dead in the first run |
| Refuse after a long downtime, until a `rejoin` | Both runs have the same downtime, so every long outage would need operators, against P4 |
| Refuse only reads until every validator has answered | The three still fork, and in the first run a dead validator would end all reads |
| Delete the old keys at a change of stake | The snapshot holds them |
| Limit the stake change per epoch | It only lengthens the second run |

Only state outside the snapshot separates the runs: a remote signer, the deletion of `signing` that the guide requires, or a client's stored header. The fault model now states that the budget applies to the snapshot's membership.

**Test.** `testing/regressions/test_bug_422_rollback_to_old_membership_stale_read.py`, an expected failure. Its two other cases pass: the deleted record, and a remote signer for the 62% validator.
