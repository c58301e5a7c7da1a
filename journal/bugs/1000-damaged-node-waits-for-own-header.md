# Bug 1000: a damaged validator waits for a header that only it stores

A model tester found it, as remaining cases of bugs 931 and 967. The first case is also in 04284e4.

**How it shows.** All nodes crash while a needed validator is one block ahead, and it loses its checkpoints. With an old `trusted_header`, or an old genesis and a rotated key, finality does not resume.
Nor does it if the only holder of a lost segment is below the others' trusted header or key rotation.

**Cause** (read). `select_header` trusts the newest stored header, and `TrustedPeers` lists only the peers that supply it.

**Failed attempt** (23a96270, reverted). A peer whose tip was one of the 16 nearest stored ancestors of that header was listed too.
And a stalled node fetched a gap's blocks, but no state, from any peer that supplied the parent of the stored block above the gap.
The test passed, but a listed peer could later supply the state of another history ([bug 1022](1022-lower-peer-bypasses-trusted-header.md)), which is worse than a halt.
The halts of bugs [1020](1020-damaged-node-alone-stores-rotation.md) and [1021](1021-intact-peer-over-16-blocks-lower.md) also remained.

**Other options** (by reasoning). Trusting the parent instead would admit a peer that has another block at the newest height, and fail where peers have pruned the parent.
Fetching a gap from every peer would let a second network of former keys fill it (bug 911).

**Fix** (Y11). The node no longer needs a peer that has the trusted height. It follows the hash chain down from that header, through its own log and any peer's, and stores a block or a state
of those heights only if that chain has its hash. So any peer may supply them. A higher state still comes only from a peer that supplied the header, which bug 1022 lacked.
Waiting nodes exchange headers by a new request, whose answer no peer counts as a confirmation. This rule also fixes bugs 911, 931, 1020, 1021 and 1031.

**Cost** (counted). One or two header requests and 32 bytes of memory for each height between the trusted header and the node's state, or the lowest peer's head.
While it waits, a node requests a digest twice a second from each peer without the header.

**Test.** `testing/system/storage/test_damaged_node_with_lower_peers.py`. The single and aged cases can pass without the fix, since their set-up does not always leave the peers lower.
