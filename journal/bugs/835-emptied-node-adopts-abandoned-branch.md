# Bug 835: After the fork procedure, an emptied node adopts the abandoned branch from its archive store, and reports its payments as settled

A model tester found it on 3a4ee6e.

**How it showed.** Node 3 uploads a branch with one payment to its own store. The runbook's procedure keeps the other branch, and empties node 3. If the peers have pruned those heights, or are unreachable for 65 s after its state sync, it serves the abandoned blocks, and `qledger payment` exits with 0 (2 of 2 runs each). The fix of bug 306 caused this.

**Cause.** crates/storage/archive/src/recovery.rs adopts a catalog that no stored block confirms, ignores `resolved_fork_height`, and never compares an adopted volume again.

**Fix.** The store's catalogs only name candidates. A volume is adopted once its last block is linked to the node's chain and all of its objects are verified, the index
included (AR12). Options considered, not built: a check of each block when it is read cannot verify an index, so a forged one could hide a payment; a link by hash alone would
lose the archive of a node that was down for longer than its peers' retention.

**Cost.** A node without its catalog reads its whole archive once, and verifies each certificate. At the default 64 MiB/s that is about 50 minutes for a day of 15,000 transfers/s
(extrapolated), during which the older heights are refused. A restart repeats at most one volume. Volumes below a gap stay unused after a fork or a change of a third of the keys.

**Test.** `test_bug_835_*`. The one in `testing/system/recovery/test_empty_node_after_restart.py` failed before the fix.
