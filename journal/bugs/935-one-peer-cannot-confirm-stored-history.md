# Bug 935: after a key rotation, a node with a correct history stops at its state sync

A model tester found it in the fixes of bugs 801, 877 and 894.

**How it showed.** An observer that one validator serves, or a restored validator with 62% of the stake, exited and advised an empty `data_dir`, although a peer held every block.

**Cause.** Only connected validators with a third of the stake could confirm a stored block of former keys.

**Fix.** The node also follows the parent hashes from the synced state down to that block, through any peers (Y11).

**Options.** A chain up to the end of the block's epoch is shorter, but proves nothing: former keys can sign a false transition into the true membership. Falling back to block sync would execute every block.

**Cost.** One header request for each height between the two, 8 at a time, until a third of the stake confirms the block or the chain is complete (counted). The node serves nothing meanwhile.

**Test.** `test_bug_935_*` in `testing/system/sync/test_stored_history_linked_by_one_peer.py` and `crates/node/sync/tests/sync/conflicts.rs`.
