# Bug 1020: a validator without checkpoints halts the chain if only it stores its rotation (open)

A model tester found it.

**How it showed.** All nodes pruned, and crashed while only validator 0 (62% of the stake) had the block of its key rotation. It also lost its checkpoints.
It stayed at height 0, and its peers one block below the rotation. With its checkpoints, finality resumed.

**Cause** (by reading). `TrustedPeers::from_epoch_end` gets no stored headers, so it lists no lower peer.

**Why it is open.** No time was left to test a fix, and none was tried.

**Fix to try.** Call `add_stored_headers` there too, after ensuring that a peer listed that way can supply no state above the header.

**Test.** `testing/regressions/test_bug_1020_*.py`: a case that is marked as expected to fail, and its control.
The set-up is repeated if a peer also stores the rotation, which happened in one of the first two runs.
