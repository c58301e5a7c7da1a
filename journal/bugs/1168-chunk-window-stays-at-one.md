# Bug 1168: The chunk window stayed at one chunk, and rows missed their deadline

A model tester found it on 8451ef92. It was a regression of the attempted fix of [bug 1146](1146-slow-uplink-stalls-large-batch.md), and was in no release.

**How it showed.** The tester measured `send_payments` of 65,536 rows with `deadline_ms`, 1 s blocks and unlimited bandwidth, twice each, on a loaded machine:

| Trigger | Without the window | With the window |
|---|---|---|
| A round trip of 0.7 s to both nodes | all settle in 11 to 12 s | 71 s; 32,768 and 36,864 `deadline_passed` |
| One of two nodes is 2 s slow | all settle in 11 to 12 s | 60 s and 57 s; 32,768 and 24,576 `deadline_passed` |
| The call starts in a halt of 24 s | all settle in 26 s | 38 s; 36,864 `deadline_passed` |

With a round trip of 2.2 s, `pay` took 95 s instead of 36 s (one run each). No outcome was false.

**Cause.** The window was the number of chunks that complete in 6 s, at the batch's average rate. A chunk's duration includes round trips, lookups, slow nodes
and halts, so it does not measure the link. If a chunk took over 3 s, the window stayed at one chunk on an idle link.

**Fix.** The window is removed from both libraries and `pay` (K31).

**Options,** rejected by reasoning and not built:

- A window from the upload time of request bodies needs the bytes that the node has received, which socket buffers and proxies hide. A node acknowledges no body before its response.
- One more chunk for each completion outgrows a slow link. It also ignores chunks that take over 6 s, if it counts only fast completions.

**Cost.** Bug 1146 was open again, until a window that only a timeout closes replaced this one.

**Test.** `testing/system/clients/test_chunk_window.py`. It covers the SDK, and not the Rust library or `pay`.
