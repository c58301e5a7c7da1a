# Bug 801: A node that holds a false history passes `trusted_header`, and then reports a transfer of that history as settled

**Open.** A model tester found it on 04284e4.

**How it showed.** Four pruning validators rotate their keys. The former keys run a second network from the genesis for about 20 blocks, with one transfer, and an observer follows it. Restarted with a true `trusted_header` and seeds, the observer syncs the state and becomes ready, but still answers `settled` for that transfer and serves the false blocks, against spec/sync.md Y11 (3 of 3 runs). Plain HTTP clients are deceived; `qledger transfer` was not. If the peers prune nothing, it exits as specified.

**Cause** (by reading). `Ledger::open_snapshot` keeps the stored blocks, and nothing links them to the new state. `continues_ledger` (crates/node/src/state_sync.rs) compares only memberships, and `contains_header` only the part above the gap. `find_conflict` (crates/sync/src/conflict.rs) finds nothing if the peer lacks the block at the node's tip, and that tip is below the true end of its epoch. The former keys choose that length. Archiving counts as pruning.

**Elsewhere** (not run). A node without `trusted_header`, one that was offline on a fork's abandoned branch, an empty joiner whose first source offers a short false history, and the archive uploader.

**Suggested fix.** Treat blocks below a gap as unverified until the hash chain or the node's earlier trust covers them. If `reach_header` cannot link the old tip, refuse the start, or answer 410 after the last shared transition. Backfill should also compare a gap's lowest block with its stored parent.

**Test.** `testing/regressions/test_bug_801_trusted_header_keeps_false_history.py`, an expected failure.
# Bug 801

Found in 04284e4 by a model tester. A node with a history that former keys had signed passed `trusted_header`, and reported a transfer of that history as settled.

**Cause.** A state sync kept the stored blocks, and nothing linked them to the new state.

**Fix.** If a third of the ledger's stake has changed keys, a third of the current stake must hold its newest header. Otherwise the node stops before it installs
the state (Y11). A quarantine was considered and not built: it must also cover the indexes, checkpoints and archive catalog.

**Cost.** An honest old disk is refused too if the validators have pruned its newest block. A node without `trusted_header`, and one that 04284e4 has already synced, is not checked.

**Test.** `test_bug_801_*`. The one in `testing/regressions` failed on 04284e4.
