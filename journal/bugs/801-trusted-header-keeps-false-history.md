# Bug 801: A node that holds a false history keeps serving it after a state sync

A model tester found it on 04284e4.

**How it showed.** Four pruning validators rotate their keys. The former keys run a second network from the genesis for about 20 blocks, with one transfer, and an observer follows it.
Restarted among the true validators, with or without `trusted_header`, the observer syncs the state and becomes ready, but still answers `settled` for that transfer (3 of 3 runs).

**Cause.** A state sync kept the stored blocks, and nothing linked them to the new state.

**Fix.** Before any state is installed: if a third of the stake that signed the newest stored block has changed keys, a third of the current stake must hold that header. Otherwise the node stops (Y11).
A first version checked only nodes with `trusted_header`. Extending it would have stopped every joiner that fetched its first blocks from a small archive node during its state sync, so a joiner
deletes such blocks instead. A quarantine of any node's history was considered and not built: it would silently hide an honest node's archive.

**Cost.** An honest old disk is refused too if the validators have pruned its newest block. A node that 04284e4 has already synced is not checked.

**Test.** `test_bug_801_*`. The two with a false history in `testing/system/sync/test_state_sync_discards_false_history.py` failed before their fixes.
