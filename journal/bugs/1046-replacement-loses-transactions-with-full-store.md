# Bug 1046: Disk replacements lose transactions while the archive store is full

Found by a model tester. It is a remaining case of [bug 1033](1033-replacement-condition-loses-transactions.md).

**How it showed.** Two validators pruned. Two had `archive = true` and shared a store, which became full at height 64.
Their disks were replaced in turn, the second once the first node had `qledger_payment_ids_missing` at 0.
After the store had space again, both lacked the batches of 142 blocks (127 in a second run), and `audit` failed at height 129. With a store that was never full, it passed (one run).

**Cause.** Heights that are not uploaded exist only on the disks. `docs/operating/storage.md` required `qledger_missing_blocks` and `qledger_incomplete_blocks` at 0
only of a node with the whole history on its disk, and did not mention uploads.

A second cause kept `qledger_incomplete_blocks` at 3 or 4 while the store was full (the tester's three runs). Backfill needs a lane's previous tip, which was in an archived block.
The uploader searched for it only for the segment that it was about to upload.

**Fix.** On a node with `archive = true` or a store, `qledger_payment_ids_missing` also stays 1 while blocks or batches are missing, so the procedure has one condition again.
An observer ignores the batches of its last 64 heights, because it gets every block first. The uploader continues all searches in each step, even while uploads fail.

**Options** (by reading). A new metric would have a better name, but would leave the existing one as a false signal. No node can prevent the deletion of the last copy.

**Cost** (not measured). `QledgerPaymentIdsMissing` also fires during an archive node's long backfill, and for a gap that no peer can fill, although that node accepts payments.

**Lead, not reproduced.** In one of two runs, the store had space again and the first node had all three metrics at 0 before the second disk was replaced.
75 s later the second node still had `qledger_incomplete_blocks` at 6, and `qledger_archive_uploaded_height` at 640, far below the chain's height.
The first node kept uploading. By reading, `import_batches` had tried that segment before its upload, and tries again only after 10 minutes.

**Test.** `test_disk_replacement_with_a_full_store_keeps_the_history` (extended) has one case for each cause.
