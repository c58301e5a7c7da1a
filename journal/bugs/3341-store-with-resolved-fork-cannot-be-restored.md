# Bug 3341: a store with both branches of a resolved fork cannot be restored

A model tester found it.

**How it showed** (measured). After a fork, its manifest and the loss of every disk, `node restore` stopped at the fork, although the store had every kept block. No command reached the later payments.

**Cause.** The replay learned a store's manifests only from transitions, which are uploaded with the next checkpoint, up to 6 hours later.
With the manifest, it ignored every block between the fork and the base, because the manifest names only those two.

**Fix.** The replay also takes a manifest from `restarts/`, if a certified block of the store contains it. It follows the parent hashes from the base down to the fork or its own head, and accepts those blocks (`kept_branch.rs`).

**Cost.** A node whose head is below a manifest's base reads the packs between the fork and that base once more.

**Limit** (by reading). If the membership changed between the fork and the base, and the store lacks that transition, the manifest cannot be verified at the fork. The restore then stops there, as before.

**Test.** `testing/system/recovery/test_restore_across_fork.py`, which failed before the fix.
