# Bug 3363: a damaged pack hides an intact checkpoint of the kept branch

A model tester found it. The fix of [bug 3341](3341-store-with-resolved-fork-cannot-be-restored.md) caused it.

**How it showed** (measured). The store's checkpoint lay between a fork and the base, above one damaged pack. `node restore` ended at height 0.

**Cause.** The ancestors of the base were discarded unless they reached the fork. But a block that hashes link to the base is kept, whatever lies below it.

**Fix.** They are discarded only if they show that the ledger's own head is on another branch.

**Test.** `testing/system/recovery/test_checkpoint_between_fork_and_base.py`. The tester's version of it failed before the fix.
