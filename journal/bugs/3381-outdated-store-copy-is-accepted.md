# Bug 3381: a copy of the store that lacks the last day is accepted

A model tester found it, beside the fix of [bug 3083](3083-archive-below-absent-mount.md).

**How it showed** (measured). The store was copied at height 128, and a node that had uploaded up to 256 was started on the copy. It reported no error, and `audit` of the copy failed at 129.

**Cause.** AR20 checks the highest released volume, which is a day old by default. By reading, the node uploads the missing volumes again before it prunes them.

**Fix.** Before each step the uploader checks its last unreleased upload. If the store lacks it, the node reports that, removes what the store lacks from its catalog, and uploads it again.
Refusing the copy was the alternative. It would stop archiving for good if the original is lost, although the node has every missing block.

**Left.** An object that is missing below an intact last upload is still found only at its volume's release. So is a volume whose blocks or batches the node lacks.

**Tests.** `test_bug_3381_*` in `crates/storage/archive/tests/archive/recovery.rs`, and `testing/system/archive/test_outdated_store_copy.py`.

**Cost.** One more `HEAD` request for each step, about two a second.
