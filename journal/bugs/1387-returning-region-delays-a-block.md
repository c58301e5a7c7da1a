# Bug 1387: a returning region with small windows can delay a block

The simulator's test requires that no validator waits 100 ms for a proposal's batches. It had passed by its seed.

**Cause** (traced in one seed). A returning validator was so far behind that it installed a state, 0.1 s after it had reconnected. The new replica did not know of the return (C27),
and held too few unfinalized transactions to infer it. So the peers that connected later were not told. One of them proposed that lane's whole backlog, which the far region still lacked.

**Fix.** A replica that follows a state sync announces a return. `max_batch_wait_ms` now also counts a wait that ends with a block fetch.

| Simulated longest wait in ms, seeds 0 to 5 | |
|---|---|
| 9675cb3b, without waits that end in a fetch | 30, 130, 35, 155, 33, 43 |
| 8b0a5f9a, likewise | 180, 49, 30, 460, 32, 69 |
| With the fix of bug 979 | 247, 38, 64, 261, 32, 27 |
| With both fixes | 32, 36, 34, 36, 33, 29 |

Seeds 6 to 11 then wait at most 38 ms.

**Test.** `returning_region_with_small_windows_*` in `testing/simulator/tests/lane_latency.rs`.
