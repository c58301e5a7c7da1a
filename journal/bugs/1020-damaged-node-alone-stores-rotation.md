# Bug 1020: a validator without checkpoints halts the chain if only it stores its rotation

A model tester found it. It is a case of [bug 1000](1000-damaged-node-waits-for-own-header.md) that the reverted fix 23a96270 missed.

**How it showed.** All nodes pruned, and crashed while only validator 0 (62% of the stake) had the block of its key rotation. It also lost its checkpoints.
It stayed at height 0, and its peers one block below the rotation. With its checkpoints, finality resumed.

**Cause** (by reading). The rotation is a trusted header, and `TrustedPeers::from_epoch_end` lists only the peers that supply it.

**Fix and cost.** Those of [bug 1000](1000-damaged-node-waits-for-own-header.md). A state that hashes link to a stored header also needs no confirmation of the stored history.

**Test.** `testing/system/storage/test_damaged_node_with_only_copy_of_rotation.py`, with a control. The set-up is repeated if a peer also stores the rotation.
