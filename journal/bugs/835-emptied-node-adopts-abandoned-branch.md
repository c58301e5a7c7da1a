# Bug 835: After the fork procedure, an emptied node adopts the abandoned branch from its archive store, and reports its payments as settled

**Open.** A model tester found it on 3a4ee6e.

**How it showed.** Node 3 uploads a branch with one payment to its own store. The runbook's procedure keeps the other branch, and empties node 3. If the peers have pruned those heights, or are unreachable for 65 s after its state sync, it serves the abandoned blocks, and `qledger payment` exits with 0 (2 of 2 runs each). The fix of bug 306 caused this.

**Cause.** crates/archive/src/recovery.rs adopts a catalog that no stored block confirms, ignores `resolved_fork_height`, and never compares an adopted volume again.

**Suggested fix.** With `resolved_fork_height`, adopt only volumes whose hash chain reaches a stored block. Otherwise keep an unconfirmed volume unreleased until backfill reaches it.

**Test.** None yet.
