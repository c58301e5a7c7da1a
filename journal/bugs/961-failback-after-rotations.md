# Bug 961: a former primary exits at the failback after key rotations

**Resolved by the [spare](../spare-as-observer.md).** A former primary follows the chain as an observer, so its ledger does not age. **The case of an old backup is fixed by the [accumulator](../../spec/ancestry.md):** a peer proves that the backup's newest block is an ancestor of the synced state (Y11). That needed no further code, only its test, `test_node_votes_from_a_backup_that_precedes_*` in `testing/system/recovery/test_ancestry_after_pruning.py`. A backup from before rule version 4 has no such proof, and is in the fault model. The rest describes the standby of c2c08686.

A model tester suspected it from the code, and a model-written test showed it (1 run; the control without rotations passed).

**How it shows.** A former primary waits as a standby while a third of the stake rotates keys and the peers prune its newest block. It exits 20 s after its state sync at the failback, and advises an empty `data_dir`.
That frees the signer, but the validator has no node until an operator acts.
A validator that was restored from a backup of before every key's rotation exited likewise, in the second of two restores with pruning peers (measured). Without pruning, 10 of 10 restores synced.

**Cause.** A node without the signer has no peers, so its ledger ages. Former keys signed its newest block, and no peer can confirm it or link it to the synced state (Y11).

**A failed attempt** (2fc3b82c, reverted). After those 20 s, a validator hard-linked its history into `unconfirmed-HEIGHT/`, removed it from the ledger, and installed the state.
Peers that formed a supermajority with it had to report that they lacked the header. The failback then passed, and a false history was not served.
The assumption that a partition moves nothing was wrong: one peer outside that supermajority can hold the headers. A model tester found two regressions:

- [Bug 1007](1007-short-partition-moves-true-history.md): after a 30 s partition, a validator permanently stopped serving its true history, and reported no problem. The move also cleared its archive catalog.
- [Bug 1008](1008-crash-after-history-move-refuses-start.md): a crash during the move prevented the next start.

Bug 1007 is worse than this one, which changes no data and names its remedy.

**Why it is open.** Keeping the unconfirmed blocks could merge two histories (bugs 801, 877), and deleting them could lose the only copy.
Keeping those that were stored before the rotation's block time would merge a false history if the clock is behind.
The signer's record does not link them either. A standby would have to follow the chain under its client key, which peers must first admit.

**Test.** `testing/regressions/test_bug_961_*`, which is expected to fail.
