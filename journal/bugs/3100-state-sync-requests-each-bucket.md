# Bug 3100: a state sync makes one request per bucket

A model tester found it on c2c08686.

**How it showed** (measured). At a round trip of 80 ms, a state of 1.4 MB in 15,785 chunks was installed after 80 s, and the first vote came after 135 s.
Rule version 4 has one bucket for each second, so this now takes a lifetime of hours, or a state of version 2.

**Cause.** Each bucket is a chunk, a request named one chunk, and the window counted requests. The rules for a slow download and for a move to a newer checkpoint counted chunks too.

**Fix.** Small chunks share a request list of up to 256 chunks and 1.5 MiB, and both rules count bytes.
The same state is installed after 2 s, and the vote comes after 3 to 4 s (measured three times). With a 12-hour lifetime and 42,601 chunks, they take 3 and 5 s (once).

Larger chunks were rejected: a chunk is a subtree of one bucket, in the stored checkpoints too. A wider window would need a connection for each request.

**Cost.** None measured. A list may hold chunk requests in wire version 5, which is unreleased.

**Test.** `test_bug_3100_*` in `crates/node/sync/tests/sync/state_sync.rs`.
