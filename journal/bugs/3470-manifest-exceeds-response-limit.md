# Bug 3470: a manifest can exceed the response limit

Two model testers found it on c2c08686, by calculation.

**How it showed.** Only in the test. With `max_lifetime` 65,535 and both windows of rule version 2 full, a manifest has over 6 MiB, so every peer's response was invalid and no node could sync.
Rule version 4 limits the open buckets to half of that, but not those that await sealing.

**Cause.** The manifest has 48 bytes for each bucket, and was one response.

**Fix.** It is fetched in ranges of 4 MiB like a block, up to 32 MiB. Ranges after the first share a transfer budget, because every source is asked at once.

**Cost.** The request and its response change in wire version 5, which is unreleased.

**Test.** `test_bug_3470_*` in `crates/node/sync/tests/sync/state_sync.rs`.
