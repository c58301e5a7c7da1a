# Bug 1096: Disk replacements lose blocks after a day of store outage

A model tester found it. It is a remaining case of [bug 1046](1046-replacement-loses-transactions-with-full-store.md), whose fix deleted the manual's other conditions.

**How it showed** (measured). Two nodes without `archive = true` shared a store that was down for 29 hours. After a disk replacement, `qledger_payment_ids_missing` was 0 with 1,024 blocks missing.
The second replacement lost 765 and 700 heights (2 of 2 runs).

**Cause.** The gauge counted only the required blocks. A new disk requires the last day, until it reads a catalog from the store.

**Fix.** Every missing height counts until the uploader accepts it (AR17). That takes a finished search of the store and a later upload.
The history start also falls to the store's last block, which covers a store without a catalog. The manual again forbids a replacement while uploads fail.

**Options** (by reading). Counting every gap forever would alert permanently on a node that joined late. Fetching all history would make every store imply `archive = true`.

**Cost** (counted). About three listings for each gap at a start. A node with a permanent gap reports 1 after a start until it has read the store, and a late joiner until its first upload.

**Tests.** `test_bug_1096_*` in `testing/regressions` (extended) and in `crates/archive/tests`.

## Open

Without `archive = true`, the uploader accepts a gap in two cases although another node's disk has its only copy:

- **Empty store.** A store that has never received a block looks like a new one once it works. This takes a backlog that is over a day old.
- **Abandoned backfill.** Every validator and connected peer lacks the blocks, so the node abandons their backfill, and prunes above them (AR3).

Another model tester measured both. A validator and an observer shared a store that was down for over a day, and the other nodes had pruned the first block of the backlog.
The observer was stopped, the store returned, and the validator's disk was replaced. Its gauge fell to 0, and its `qledger_archive_uploaded_height` reached the chain's height at the replacement.
After the replacement of the observer's disk, no node served that block (2 of 2 runs for each case). If the observer kept running and resumed its uploads first, the block remained (1 run each).
913b5352 loses it too (1 run each).

Both cases of `test_bug_1096_gap_is_reported_while_a_stopped_node_has_the_only_copy` (extended) are marked as expected to fail.
