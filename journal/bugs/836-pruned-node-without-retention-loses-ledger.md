# Bug 836: Nodes that once pruned keep no checkpoint copies after `retain_heights` is removed, and one lost file at each loses the ledger

A model tester found it on 3a4ee6e.

**How it showed.** All nodes prune a segment, and then run under load without the setting. While stopped, each loses one `.part` file that both checkpoints share. All stay `syncing` at height 0 (2 of 2 runs). It is a remaining case of bug 309.

**Cause.** In crates/storage/storage/src/ledger/recovery.rs, `keeps_copies` follows the settings, not whether the stored blocks can rebuild the state.

**Fix.** A node keeps copies if it prunes, or lacks a block or the genesis checkpoint. That also covers a removed `[archive_store]`, a state sync and a damaged block.

**Cost.** Such nodes write each checkpoint file twice. Speed was not measured.

**Test.** `test_bug_836_*`.
