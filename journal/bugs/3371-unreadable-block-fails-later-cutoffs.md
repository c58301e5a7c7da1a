# Bug 3371: an unreadable block fails cut-offs that do not need it

A model tester found it. The fix of [bug 3045](3045-transient-read-error-deletes-history.md) caused it, and stays, because the old bug lost data.

**How it showed** (measured). A block that no peer has is on a bad sector. A balance at a height 100 blocks later gets 503 for an account with entries in that block. So do some requests of `/v1/height`.

**Cause.** Both bisect the whole history, and fail if a probe is unreadable.

**Fix.** The height in the error decides a probe of the entries. A probe of the times uses the next readable block.
That also ends an older mistake: a missing block counted as earlier than every time, so a time below a gap could get 410.

**Tests.** `testing/system/storage/test_cutoff_above_unreadable_block.py`, and `test_bug_3371_*` in `crates/node/api/src/routes/cutoff.rs`.
