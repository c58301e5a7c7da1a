# Bug 1037: a node with a replaced disk does not recover its archive below a gap (open)

A model tester found it. Its second case remains from [bug 842](842-restore-hides-unfinished-volume.md).

**How it showed.** Each node had its own store. One was down until its peers had pruned its next blocks, so its store had a gap.
Each case showed in 2 of 2 runs, 100 s after the node voted again with an empty disk. The objects remained in the store.

| Case | Result | Control (one run), with all heights served |
|---|---|---|
| The validator with 62% of the stake rotated its key after the gap | 410 for 32 of 32 sampled heights below the gap | No rotation |
| The node had uploaded to height 448, with `volume_heights = 256` | 410 for the sampled heights of the unfinished volume, 257 to 448 | No gap |

**Cause** (by reading). No hash links a block below the gap to the node's chain.
`certify_block` in `crates/node/src/archive.rs` returns `Ambiguous` once a third of the stake has changed keys, so `advance_candidate` adopts no volume (AR12).
For an unfinished volume, `BlockImport::find_block` accepts only a hash link, and no certificate (AR14).

**Why it is open.** It was found too late to test a fix, and none was tried.

**Fix to try.** Let AR14 accept a conclusive certificate, as AR12 does. Use the headers of the stored transitions as links, or a trusted header below the gap.
A shared store or a backup should avoid the bug (not run).

**Test.** `testing/regressions/test_bug_1037_*.py` has both cases. It is extended, and marked as expected to fail.
