# Bug 1046: Disk replacements lose transactions while the archive store is full

Found by a model tester. It is a remaining case of [bug 1033](1033-replacement-condition-loses-transactions.md). Open: only the manual changed.

**How it showed.** Two validators pruned. Two had `archive = true` and shared a store, which became full at height 64.
Their disks were replaced in turn, the second once the first node had `qledger_payment_ids_missing` at 0.
After the store had space again, both lacked the batches of 142 blocks (127 in a second run), and `audit` failed at height 129. With a store that was never full, it passed (one run).

**Cause.** Heights that are not uploaded exist only on the disks. `docs/storage.md` required `qledger_missing_blocks` and `qledger_incomplete_blocks` at 0
only of a node with the whole history on its disk, and did not mention uploads.

**Mitigation.** The manual now requires all three metrics and working uploads of a node with a store. While the store was full, `qledger_incomplete_blocks` stayed at 3 or 4
(the tester's three runs), so that procedure stops before the second disk. No test follows it to its end.
The manual also says that peers do not serve history from their stores: a node without a store still lacked 256 blocks after 60 s (the tester's one run).

**Lead, not investigated.** In one of two runs, the store had space again and the first node had all three metrics at 0 before the second disk was replaced.
75 s later the second node still had `qledger_incomplete_blocks` at 6, and `qledger_archive_uploaded_height` at 640, far below the chain's height.
The first node kept uploading. The cause is unknown.

**Test.** `test_bug_1046_disk_replacement_with_a_full_store_keeps_the_history` (extended) is an expected failure, and failed in both of its runs. It waits only for `qledger_payment_ids_missing`, as the former manual said.
