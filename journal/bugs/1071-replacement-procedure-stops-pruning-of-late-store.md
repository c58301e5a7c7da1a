# Bug 1071: the disk replacement procedure stops pruning at a node whose store starts after the genesis

A model tester found it in the mitigation of [bug 1046](1046-replacement-loses-transactions-with-full-store.md).

**How it showed** (measured). The manual prescribed `archive = true` after the replacement. 100 s later the node had pruned nothing at height 2,481, and had uploaded only 1,216 blocks (1,152 in a second run).

**Cause.** That setting waits for the first blocks, as AR3 specifies, so the manual was wrong. The wait also failed every step, and the delay after it limited uploads to one segment in 5 s.

**Fix.** The manual prescribes the setting only for a node that held the whole history. Since the fix of bug 1046, the condition for the next replacement does not need it.
An upload that succeeds continues during the delay after any other job's error.

**Options** (by reading). Pruning despite `archive = true` would end the wait for a peer that returns with the first blocks.

**Test.** `test_bug_1071_*` in `crates/storage/archive/tests` covers the upload. It failed without the fix.

**Cost** (not measured). During that delay, the recovery of volumes continues only once the upload has caught up.
