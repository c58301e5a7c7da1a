# Bug 931: different damaged blocks on every node halt the chain

A model tester found it. The first cause came with the fix of bug 911. 04284e4 has the second too.

**How it showed.** Each of four validators had other damaged blocks above its checkpoint. Below a key rotation, no start resumed finality. Without a rotation, only a second start did.

**Causes.** A node that waited to reach its stored transition served nothing, so all waited for each other. And a node that had filled its gap waited for peers to supply the blocks that it stored itself.

**Fix.** A waiting node serves its trusted header and its blocks, and reports the wait in `problem`. A node that stalls below an intact stored block opens its ledger again, which replays it (Y11).

**Options.** Serving every request was rejected: peers would take the headers and digests of an unconfirmed ledger as confirmations. Reading the local log in block sync was rejected: that requests only heights which a peer claims.

**Cost.** Up to 4 s and one opening of the ledger for each gap above which no peer supplies blocks (counted).

**Second fix.** Nodes still waited for each other if their trusted headers differed, or if the block of that header was damaged. The fix of [bug 1000](1000-damaged-node-waits-for-own-header.md) covers both.

**Test.** `testing/system/storage/test_mutual_repair.py`.
