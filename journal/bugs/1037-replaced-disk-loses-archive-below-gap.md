# Bug 1037: a node with a replaced disk does not recover its archive below a gap

**Fixed** under rule version 4 by the [accumulator](../accumulator.md). The accumulator links the archived blocks below a gap, whatever keys signed them. The search for votes is deleted, so a block from before the upgrade needs a certificate of current keys. The test is `testing/system/archive/test_archive_below_gap.py`. The rest of this file describes the earlier state.

A model tester found it. Its second case remains from [bug 842](842-restore-hides-unfinished-volume.md).

**How it showed.** Each node had its own store. One was down until its peers had pruned its next blocks, so its store had a gap.
Each case showed in 2 of 2 runs, 100 s after the node voted again with an empty disk. The objects remained in the store.

| Case | Result | Control (one run), with all heights served |
|---|---|---|
| The validator with 62% of the stake rotated its key after the gap | 410 for 32 of 32 sampled heights below the gap | No rotation |
| The node had uploaded to height 448, with `volume_heights = 256` | 410 for the sampled heights of the unfinished volume, 257 to 448 | No gap |

**Cause** (by reading). No hash links a block below the gap to the node's chain.
`certify_block` in `crates/node/node/src/archive.rs` returns `Ambiguous` once a third of the stake has changed keys, so `advance_candidate` adopts no volume (AR12).
For an unfinished volume, `BlockImport::find_block` accepts only a hash link, and no certificate (AR14).

**Fix.** If the store's blocks end inside a gap, AR14 starts at the highest one that it can prove (`gap_proof.rs`). Hashes link the rest.
A conclusive certificate proves its own block. After a rotation, the node collects the votes of keys that are still current, down the hash chain.
Its own vote, or those of a third of the current stake, prove the parent of the lowest of those blocks: an honest validator votes only for a child of a finalized block.

**Options** (by reading). The stored transitions are above the gap, so they link nothing below it. A trusted header would be a manual step.
A catalog that the node signs would cover the open cases, but needs a new message at the remote signer, and does not help existing stores.

**Cost** (counted). Every 10 minutes, each gap causes about three listings, and up to 256 blocks are verified.

**Test.** `testing/regressions/test_bug_1037_*.py` (extended) has both cases.

## Open

A vote does not prove that its own block was finalized. So after such a rotation the last block below the gap stays unavailable, or the last few if the node's vote is not in their certificates.
If the node's own key and two thirds of the stake have changed, all heights below the gap do: former keys could have written everything that the store holds there.
The case `rotation-of-all-keys` is marked as expected to fail.

The replay of the store (AR18) does not help (by reading). It verifies those blocks forward from the genesis, but with the former keys alone, so it proves no more than their certificates do.
Only a hash from a header of current keys can, which needs a commitment to all earlier blocks in each header.
