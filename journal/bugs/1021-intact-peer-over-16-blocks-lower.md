# Bug 1021: nodes without checkpoints do not recover from a peer over 16 blocks lower

A model tester found it. It is a case of [bug 1000](1000-damaged-node-waits-for-own-header.md) that the reverted fix 23a96270 missed.

**How it showed.** All nodes pruned, and kept an old `trusted_header`. Node 3 stopped. 20 blocks later, nodes 0 to 2 crashed and lost their checkpoints.
After all had restarted, finality did not resume in 50 s. Without `trusted_header`, it did.

**Cause** (by reading). `TrustedPeers` lists no peer below the newest stored header, at any distance. The reverted fix listed those at most 16 blocks lower.

**Fix and cost.** Those of [bug 1000](1000-damaged-node-waits-for-own-header.md).

**Test.** `testing/system/storage/test_repair_from_lagging_peer.py`, with a control.
