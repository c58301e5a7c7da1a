# Bug 1146: Over a slow uplink, a large batch never settles

A model tester found it on d050194c. The `pay` of 04284e4 has it too. It is the upload side of bug 814.

**How it showed.** With two listed nodes and a 2 Mbit/s uplink, 20,000 payments were all unknown in every retry, in `pay` and the SDK. None had settled.
`pay` also printed "16384 of 40000 payments sent".

**Cause.** Up to 32 chunks of 720 KB started at once, and each was hedged. They shared the link equally, so none finished before its timeout, and the next
attempt began at byte 0. The progress line counted the chunks that had timed out.

**Fix.** Both libraries and `pay` start with one chunk, and grow that window with the measured completion rate (K31). The failover code is unchanged.
`pay` counts no chunk that ends after a failure. That line has no test: a failed chunk is followed by a progress line only with a particular timing.

**Options,** considered but not built:

- A window that doubles with each completion outgrows any link, so it fails later in the batch.
- An exemption of uploads from hedging needs the bytes that the node has received, which socket buffers and proxies hide. It would also delay the failover
  from a silent node. And 32 chunks need 9 Mbit/s without any copy.

**Cost.** Measured on loopback with 1 s blocks, alternately, on a heavily loaded machine, with `pay` built at opt-level 1:

| Seconds | Before | After |
|---|---|---|
| `pay`, 20,000 rows | 6.0, 5.5, 7.3 | 6.3, 5.7, 7.3 |
| `pay`, 130,000 rows | 23.7, 21.0, 19.0, 26.2, 17.2, 16.1 | 28.0, 27.0, 18.7, 19.6, 16.0, 17.2 |
| SDK, 65,000 payments | 9.5, 5.1, 6.3, 7.5, 4.3, 6.5 | 7.2, 4.9, 5.8, 7.6, 5.0, 7.0 |

Counted: on an idle machine the window takes about two blocks to reach its limit. In an outage, a library call of several chunks takes one more timeout.
If every chunk waits over 3 s from the start, as behind a backlog, the window stays at one chunk.

**Test.** `testing/regressions/test_bug_1146_slow_uplink.py`, and `test_sdk_chunk_window.py`. The first also passed with four nodes, and with 65,000 rows at 5 Mbit/s (one run each).

## Open

One chunk and its hedged copies must still fit a timeout. With two nodes, 8,192 rows failed at 400 kbit/s in `pay` and the SDK (one run each). The last test
of the file shows that. The label markers of equal rows do not use the window, and the slow downlink of the tester's report was not measured again.
