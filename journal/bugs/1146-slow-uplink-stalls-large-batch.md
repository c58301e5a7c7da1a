# Bug 1146: Over a slow uplink, a large batch never settles

A model tester found it on d050194c. The `pay` of 04284e4 has it too. It is the upload side of bug 814.

**How it showed.** With two listed nodes and a 2 Mbit/s uplink, 20,000 payments were all unknown in every retry, in `pay` and the SDK. None had settled.
`pay` also printed "16384 of 40000 payments sent".

**Cause.** Up to 32 chunks of 720 KB start at once, and each is hedged. They share the link equally, so none finishes before its timeout, and the next
attempt begins at byte 0. The progress line counted the chunks that had timed out.

**The progress line.** `pay` counts no chunk that ends after a failure. That line has no test: a failed chunk is followed by a progress line only with a particular timing.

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

## Fix

Only a timeout shows reliably that the link is too slow, so both libraries limit nothing before one (K31). That avoids bug 1168: under latency or in a halt, nodes respond.
A bulk submission that gets no response, while a node answers a status request, closes a window to one submission and is sent again. The window grows with each submission that takes under a quarter of the timeout.
It is in the submission layer, so `pay` needs no change. A request's timeout also allows for its body at 32 KiB/s. Before, the SDK ended each request after 10 s.

| Measured once each, with the test's set-up, on a loaded machine | Before | After |
|---|---|---|
| SDK, 24,576 payments at 2 Mbit/s | unknown | settled, 52 s |
| SDK, 4,096 payments at 300 kbit/s | unknown | settled, 52 s |
| `pay`, 24,576 rows at 2 Mbit/s | unknown | settled, 82 s |

**Cost.** The first timeout, 30 s by default, is lost, and a payment whose deadline is shorter fails as before. If no node responds to a bulk submission, the call takes a quarter of a timeout longer,
or one timeout if they answer status requests. One chunk must still fit a timeout, which needs about 200 kbit/s. Chunks are not halved, because the Rust library holds no key at that layer.
The tester also saw settled payments reported as unknown over a downlink of 5 to 10 Mbit/s, which was not measured again.

**Tests.** `testing/system/clients/test_slow_uplink.py`, and the window's unit tests in both libraries.
