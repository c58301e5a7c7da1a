# Bug 3360: a backup with an unused manifest hides the store's later blocks

A model tester found it in the fix of [bug 3342](3342-unused-manifest-selects-old-backup.md), of which it is the remainder.

**How it showed** (measured). `node restore` exited with 0 at the manifest's base, height 8, although the store reached 64. The chain then resumed without the payment of block 16.

**Cause.** The replay trusts an adopted manifest without its first block, so every store block above the base counted as abandoned.

**Fix.** `node restore` fails if the store is above every head of such a manifest, and says not to start that node.

A node that is started anyway, or from a plain copy, reports its store as unread under the same condition. After the loss of the signing records the chain resumes only by a new manifest,
and `restart propose` writes none until the operator has named that node. With the store as `--source`, it then lists the later head.

**Left.** That node still does not replay those blocks, and its vote is not held. That would also halt a real restart whose discarded branch grew after the proposal.

**Test.** `testing/system/recovery/test_store_with_unused_manifest.py`. The tester's version of it failed before the fix.
