# Bug 836: Nodes that once pruned keep no checkpoint copies after `retain_heights` is removed, and one lost file at each loses the ledger

**Open.** A model tester found it on 3a4ee6e.

**How it showed.** All nodes prune a segment, and then run under load without the setting. While stopped, each loses one `.part` file that both checkpoints share. All stay `syncing` at height 0 (2 of 2 runs). It is a remaining case of bug 309.

**Cause.** In crates/storage/src/ledger/recovery.rs, `keeps_copies` follows the settings, not whether the stored blocks can rebuild the state.

**Elsewhere** (not run). A node whose `[archive_store]` was removed, and one that joined an old chain by state sync.

**Suggested fix.** Keep copies whenever the stored blocks do not reach from the genesis checkpoint to the newest one.

**Test.** None yet.
