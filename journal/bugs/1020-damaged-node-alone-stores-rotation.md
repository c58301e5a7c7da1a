# Bug 1020: a validator without checkpoints halts the chain if only it stores its rotation (open)

A model tester found it. It is a case of [bug 1000](1000-damaged-node-waits-for-own-header.md) that the reverted fix 23a96270 missed.

**How it showed.** All nodes pruned, and crashed while only validator 0 (62% of the stake) had the block of its key rotation. It also lost its checkpoints.
It stayed at height 0, and its peers one block below the rotation. With its checkpoints, finality resumed.

**Cause** (by reading). The rotation is a trusted header, and `TrustedPeers::from_epoch_end` lists only the peers that supply it.

**Why it is open.** No time was left to test a fix, and none was tried.

**Fix to try.** Apply a fix of bug 1000 there too, after ensuring that a lower peer can supply no state above the header.

**Test.** `testing/regressions/test_bug_1020_*.py`: a case that is marked as expected to fail, and its control.
The set-up is repeated if a peer also stores the rotation, which happened in one of the first two runs.
