# Bug 894: a backup of a fork's abandoned branch is merged into the kept chain

A model tester found it on a615e57, beside bugs 801, 877 and 888.

**How it showed.** After the runbook's fork procedure, a validator was restored from a backup of the abandoned branch. It synced the state, closed the gap, voted, and served that branch's payment with a verified receipt.

**Cause.** A certificate of current keys counted as proof of ancestry, which it is not up to `resolved_fork_height`. Backfill compared a block only with its child.

**Fix.** One invariant replaces the cases of bugs 801, 877 and 888: a data directory holds one chain (Y11). Storage compares each block that it writes with its stored neighbours, and a mismatch stops the node permanently.
At a state sync the newest stored header stands for the whole directory, whatever the snapshot's height. It must be conclusive by the test of AR12, or be confirmed by a third of the stake.

**Options.** Serving only blocks that hashes link to the head was rejected: a node whose peers have pruned a gap would hide all history below it. Waiting at each start until peers hold the newest stored block was rejected:
a needed validator that alone holds a block would halt the chain. Neither was built.

**Cost.** Two lookups in memory for each commit (not measured). An honest backup whose newest block is at most `resolved_fork_height` is refused if the validators have pruned that block.

**A shorter kept branch.** With that fix, the restored node was not behind, and served an abandoned block to a read with `min_height` (reproduced on 1853e05).
Up to `resolved_fork_height`, a node now answers only after a new block has extended its head (F5). So one that starts there during a halt refuses reads until finality resumes.
Refusing at all those heights was rejected by argument: it would stop every client until the kept branch is as long as the abandoned one.

**Limits.** A gap that closes on an archived block is not compared with it, so that backfill never waits for the store.

**Tests.** `test_bug_894_*` in `crates/storage/storage/tests/ledger/history.rs` and `testing/regressions`.
