# Bug 3370 (open): an unreadable block without an index run fails every account's lookups

A model tester found it. The fix of [bug 3045](3045-transient-read-error-deletes-history.md) caused it, and stays, because the old bug lost data.

**How it shows** (measured). A block that no peer has is on a bad sector, and its index run is rebuilt. Lookups and statements of unrelated accounts then get 503, while the node is ready.

**Cause.** The index is built only from stored heights, but a search also covers the unreadable ones, and cannot complete.

**Possible fix,** not tried. Treat such a height as unsearched, so that a found result is returned, and only an absence is unavailable. By reading, a bad sector over a segment's headers has the same effect.

**Test.** `testing/system/storage/test_lookups_beside_unreadable_block.py`, an expected failure.
