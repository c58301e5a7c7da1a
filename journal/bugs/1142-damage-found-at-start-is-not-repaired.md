# Bug 1142: a damaged batch that the start reports is not fetched again

It is the remaining case of [bug 1064](1064-batch-repair-leaves-block-unreadable.md). A model tester reproduced it. 04284e4 has it too.

**How it shows** (measured). One bit of a finalized transaction is flipped while the node is stopped. The start logs `dropping damaged data` and counts it, but `missing_blocks` and `incomplete_blocks` stay 0.
When the peers stopped 25 s later, the node answered 410 for that block's transactions and receipts. A read, or the scrub, repairs the block while a peer has it. So does the start itself if the block is recent.
The test lowers the scrub's rate. A pass over a long history takes up to a day, in which pruning peers can delete the other copies.

**Cause** (by reading). The start drops the batch from its log's index, but does not change the manifest of the block that finalized it.
A commit that finds a damaged batch does the same, because it builds the manifest before it reads the batches.

**Fix.** If the start finds damage in the batch log, the scrub first verifies every batch that a manifest locates in the segments that the start read, newest block first, and without its rate limit.
A commit verifies its block's batches if the log has dropped one of them.

**Options** (by reading). A search by lane and sequence would miss a damaged record header, which has neither. Verifying before the ledger opens would delay the start by the length of the history.

**Cost** (counted). After such a start, one background read of every manifest and of those segments. The damage is counted a second time. Each commit looks up its batches once more in memory.

**Limit** (by reading). The finding is not durable. If the node stops again before it has reached the block, the damage is left to a read or the scrub, like damage that no start has found.

**Tests.** `testing/system/storage/test_repair_of_damage_found_at_start.py` (extended) for the start, and in `crates/storage/storage/tests/ledger` for the commit.
