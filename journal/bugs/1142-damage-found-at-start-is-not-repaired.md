# Bug 1142 (open): a damaged batch that the start reports is not fetched again

It is the remaining case of [bug 1064](1064-batch-repair-leaves-block-unreadable.md). A model tester reproduced it. 04284e4 has it too.

**How it shows** (measured). One bit of a finalized transaction is flipped while the node is stopped. The start logs `dropping damaged data` and counts it, but `missing_blocks` and `incomplete_blocks` stay 0.
When the peers stopped 25 s later, the node answered 410 for that block's transactions and receipts. A read, or the scrub, repairs the block while a peer has it. So does the start itself if the block is recent.
The test lowers the scrub's rate. A pass over a long history takes up to a day, in which pruning peers can delete the other copies.

**Cause** (by reading). The start drops the batch from its log's index, but does not change the manifest of the block that finalized it.

**Why it is open.** No fix was tried. That a commit leaves such damage too is known only by reading.

**Test.** `test_bug_1142_*` in `testing/regressions` (extended), which is expected to fail without a read.
