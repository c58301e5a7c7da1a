# Bug 974: a validator whose only peer is stale confirms a void swap

A model tester found it. The fix of bug 950 missed this case.

**How it showed.** A validator with 62% of the stake lost its disk, and caught up with a stale peer of 7%. `swap --config --allow-no-quorum` exited with 0, and the swap never took effect.

**Cause.** The command accepted a syncing node at the height of a connected supermajority. That counted the node's own stake, although the node had lost its blocks.

**Fix.** A syncing node confirms no swap. The exit status is 3.
`node rejoin` refused a replaced key in the same state. It now also waits unless its peers alone have a third of the stake, or are all other validators.
The first version of that wait exited with 1 ("needs no rejoin") if the signer recovered by itself meanwhile, which failed the second test in CI. Only the first status now decides that refusal.

**Options** (by reasoning). Requiring a third of the stake among the peers is not enough for a swap, because the reported network height ignores a higher peer with less than a third.

**Test.** `testing/system/governance/test_swap_confirmation_with_stale_peer.py`. Both cases failed without the fix.

**Cost** (counted). A swap on a validator that still needs `node rejoin` exits with 3 after 10 s, also if it takes effect later.
