# Bug 1146: Over a slow uplink, a large batch never settles

A model tester found it on d050194c. The `pay` of 04284e4 has it too. It is the upload side of bug 814.

**How it showed.** With two listed nodes and a 2 Mbit/s uplink, 20,000 payments were all unknown in every retry, in `pay` and the SDK. None had settled.
`pay` also printed "16384 of 40000 payments sent".

**Cause.** Up to 32 chunks of 720 KB start at once, and each is hedged. They share the link equally, so none finishes before its timeout, and the next
attempt begins at byte 0. The progress line counted the chunks that had timed out.

**Fixed: only the progress line.** `pay` counts no chunk that ends after a failure. That line has no test: a failed chunk is followed by a progress line only with a particular timing.

**Failed attempt** (3cacac47, e50f8ac4). Both libraries and `pay` started with one chunk, and grew that window with the measured completion rate.
Six chunks then settled at 2 Mbit/s, and 65,000 rows at 5 Mbit/s, but 8,192 rows still failed at 400 kbit/s (one run each).
The completion rate does not measure the link. Under latency or after a halt the window stayed at one chunk, and rows missed their deadline
([bug 1168](1168-chunk-window-stays-at-one.md)). That is worse than this bug, so the window was removed.

**Other options,** considered but not built:

- A window that doubles with each completion outgrows any link, so it fails later in the batch.
- An exemption of uploads from hedging needs the bytes that the node has received, which socket buffers and proxies hide. It would also delay the failover
  from a silent node. And 32 chunks need 9 Mbit/s without any copy.

**Cost of the removed window.** Measured on loopback with 1 s blocks, alternately, on a heavily loaded machine, with `pay` built at opt-level 1:

| Seconds | Without | With |
|---|---|---|
| `pay`, 20,000 rows | 6.0, 5.5, 7.3 | 6.3, 5.7, 7.3 |
| `pay`, 130,000 rows | 23.7, 21.0, 19.0, 26.2, 17.2, 16.1 | 28.0, 27.0, 18.7, 19.6, 16.0, 17.2 |
| SDK, 65,000 payments | 9.5, 5.1, 6.3, 7.5, 4.3, 6.5 | 7.2, 4.9, 5.8, 7.6, 5.0, 7.0 |

These runs had no latency and no halt, so they missed bug 1168.

## Open

All chunks in flight and their hedged copies must fit a timeout. In the tester's runs at 2 Mbit/s, the 20,000 payments settled in batches of 2,000, or with one listed node.
The tester also saw settled payments reported as unknown over a downlink of 5 to 10 Mbit/s, which was not measured again.
Find 1170 was a further case: chunks that had already settled completed quickly and opened the removed window, so a repeated batch failed at 2 Mbit/s. It fails without the window too.

**Test.** The three tests of `testing/regressions/test_bug_1146_slow_uplink.py` are expected failures.
