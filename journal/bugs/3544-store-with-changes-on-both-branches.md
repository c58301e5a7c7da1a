# Bug 3544: a store with membership changes on both branches of a fork cannot be restored

A model tester found it.

**How it showed** (measured). The store had the manifest, its first block and later checkpoints, but `node restore` failed with "the chain has forked".

**Cause.** `load_epochs` considered a manifest only once it had reached that manifest's epoch, and first met two transitions into it.

**Fix.** At such a conflict, a later manifest counts if the operators of the common membership have approved it, and the membership that it names has certified its first block.

**Left.** If the kept branch replaced so many operator keys that the common membership does not accept the approvals, the conflict stays an error.

**Test.** `testing/system/recovery/test_store_with_changes_on_both_branches.py`, which is extended.
