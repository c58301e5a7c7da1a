# Bug 839: A joiner with an archive store and `archive = false` downloads the whole history

A model tester found it on 3a4ee6e.

**How it showed.** A node with the genesis checkpoint, an empty disk and an empty store joins by state sync. It fetches and uploads 800 blocks that are three days old (3 of 3 joins). It is a remaining case of bug 321.

**Cause** (by reading). It stores the first blocks during its state sync, and archives them. `list_required_gaps` then starts at the first archived height.

**Fix.** Only the recorded history start decides. It falls to a volume that the node adopts, and to a catalog that is older than the record.

**Cost.** None.

**Test.** `test_bug_839_*`. The one in `testing/system/archive/test_backfill_range_with_empty_store.py` failed before the fix.
