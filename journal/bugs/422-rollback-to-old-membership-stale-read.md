# Bug 422: rolled-back validators of an old membership confirm a stale read

**Closed as inherent.** The [fault model](../../docs/concepts/fault-model.md#disks-and-restarts) has the argument. The two remedies keep their tests.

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

**With an archive store.** A store is state outside the snapshot too. Since C33, rolled-back validators replay it before they vote or answer, although their records look intact
(`test_rolled_back_quorum_of_an_old_membership_replays_the_store`). The bug remains without a store, during its outage, and for the blocks that were not uploaded yet.
To wait for an unreadable store on an intact-looking disk would make every restart depend on it.

**Test.** `testing/system/consensus/test_read_after_membership_rollback.py`, an expected failure. Its two other cases pass: the deleted record, and a remote signer for the 62% validator.
