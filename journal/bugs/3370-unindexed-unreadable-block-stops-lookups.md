# Bug 3370: an unreadable block without an index run fails every account's lookups

A model tester found it. The fix of [bug 3045](3045-transient-read-error-deletes-history.md) caused it, and stays, because the old bug lost data.

**How it showed** (measured). A block that no peer has is on a bad sector, and its index run is rebuilt. Lookups and statements of unrelated accounts then get 503, while the node is ready.

**Cause.** The index is built only from stored heights, but a search also covers the unreadable ones, and cannot complete.

**Fix.** A search skips the unreadable heights that no run covers, and returns them with its result. It fails with `BlockUnavailable` only if one of them could change the answer:
an id that was not found, a reference without a unique settlement, a hold's release, or a statement whose entry numbers have a gap there.
Each search reports its own skipped heights, because a reread can succeed before a second look at the coverage.

**Left.** That node cannot prove that a reference was never paid, and answers 503.

**Test.** `testing/system/storage/test_lookups_beside_unreadable_block.py`.
