# Bug 1511: a longer discarded branch hid a store's later incarnation from `restart propose`

Found by a model tester on 61fe9b97.

**How it showed.** A restart had discarded a longer branch, and every node was then restored from a backup of that branch. With `--source STORE`, the command called the store's head `KEPT, an ancestor of the base`,
and wrote a manifest that dropped every payment since the first restart. With a shorter discarded branch it refused.

**Cause.** It took the store's highest block that the nodes' manifests do not discard, and these nodes knew no manifest.

**Fix.** It also takes the highest block of the store's latest incarnation. The uploader writes each manifest to `restarts/` for that.

**What failed.** Reading the store's transitions, because they arrive only with a checkpoint. Uploading them earlier broke `test_store_restores_the_kept_branch_after_a_restart`: once a replay knows a fork's manifest,
it skips the kept blocks above the common ancestor too (AR19), and needs that checkpoint. Searching the packs would read the whole store.

**Limit.** It needs `--source`, as step 2 of the procedure says. A node whose head is above its store's last height does not read that store (AR18).

**Test.** `test_bug_1511_*` in `testing/system/recovery/test_proposal_reads_stores.py`.
