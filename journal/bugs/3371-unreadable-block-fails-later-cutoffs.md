# Bug 3371 (open): an unreadable block fails cut-offs that do not need it

A model tester found it. The fix of [bug 3045](3045-transient-read-error-deletes-history.md) caused it, and stays, because the old bug lost data.

**How it shows** (measured). A block that no peer has is on a bad sector. A balance at a height 100 blocks later gets 503 for an account with entries in that block. So do some requests of `/v1/height`.

**Cause.** Both bisect the whole history, and fail if a probe is unreadable.

**Possible fix,** not tried. A probe's height can decide it without the block.

**Test.** `testing/system/storage/test_cutoff_above_unreadable_block.py`, an expected failure.
