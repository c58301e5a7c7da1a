# Bug 1000: a damaged validator waits for a header that only it stores

A model tester found it, as remaining cases of bugs 931 and 967. The first case is also in 04284e4.

**How it showed.** All nodes crash while a needed validator is one block ahead, and it loses its checkpoints. With an old `trusted_header`, or an old genesis and a rotated key, finality did not resume.
Nor did it if the only holder of a lost segment was below the others' trusted header or key rotation.

**Cause.** `select_header` trusts the newest stored header, and `TrustedPeers` listed only the peers that supply it.

**Fix** (Y11). A peer whose tip is one of the 16 nearest stored ancestors of that header is listed too. The ledger must still reach the header.
And a stalled node fetches a gap's blocks, but no state, from any peer that supplies the parent of the stored block above the gap.

**Options** (by reasoning). Trusting the parent instead would admit a peer that has another block at the newest height, and fail where peers have pruned the parent.
Fetching a gap from every peer would let a second network of former keys fill it (bug 911).

**Cost** (counted). A waiting node reads up to 16 blocks, and requests a digest before each header. Below a gap, it requests one block from each peer at each retry. Each gap takes 5 s if no peer supplies the header.

**Limits.** A peer that relays the gap's last block can supply false ones below it, like one that relays the header in the open part of bug 911.

**Tests.** `test_bug_1000_*` in `testing/regressions`, and in `crates/sync/tests/sync/conflicts.rs`. Three of the four regression cases failed without the fix.
The aged case passed in that run, since its set-up does not always leave the peers lower. The tester's script, which checks that, failed without the fix and passed with it.
