# Bug 895: a false history in the archive catalog survives a state sync

A model tester found it on a615e57, in the fix of bug 888.

**How it showed.** An observer had archived a long history of former keys, and lost its checkpoints. It synced the true state, and answered `settled` for a false payment.

**Cause.** Only local blocks up to the snapshot's height were confirmed, and all of those were pruned.

**Fix.** See bug 894. The catalog's newest header is confirmed too if it is above every local block. A node that reaches archived heights by fetching blocks, without any state sync, compares each archived segment's last block with its own.

**Options.** Clearing the catalog was rejected: an honest node would verify its whole archive again, and lose the volumes that AR12 cannot link.

**Cost.** A node whose catalog is newer than all its blocks waits for its store before it installs a state.

**Tests.** `test_bug_895_*` in `crates/storage/storage/tests/ledger/history.rs` and `testing/system/archive/test_false_history_in_catalog.py`. The state sync cases of the latter failed in 1 of 4 runs,
because block sync reached the false segment first, and stopped the node with the other message. Their true validators now prune block 1, which leaves only the state sync.
