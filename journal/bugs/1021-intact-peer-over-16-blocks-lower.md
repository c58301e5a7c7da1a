# Bug 1021: nodes without checkpoints do not recover from a peer over 16 blocks lower (open)

A model tester found it. It is a remaining case of [bug 1000](1000-damaged-node-waits-for-own-header.md).

**How it showed.** All nodes pruned, and kept an old `trusted_header`. Node 3 stopped. 20 blocks later, nodes 0 to 2 crashed and lost their checkpoints.
After all had restarted, finality did not resume in 50 s. Without `trusted_header`, it did.

**Cause** (by reading). `MAX_PEER_LAG_HEIGHTS` is 16, and gap holders supply no state.

**Why it is open.** No time was left to test a fix, and none was tried.

**Fix to try.** Compare the peer's tip with the stored block of that height.

**Test.** `testing/regressions/test_bug_1021_*.py`: a case that is marked as expected to fail, and its control.
