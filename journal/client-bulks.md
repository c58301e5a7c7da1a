# The libraries sign concurrent calls as bulks

## Problem

A bank's calls share one key, but each `send_payment` made its own signature, which every validator verified. A key that signs 100 times per second allowed 100 payments per second.
Only `send_payments`, and so `pay` and the gateway, signed bulks, and only within one call. An earlier design rejected shared bulks because a node refuses a bulk whole.

## Design

A call gives its unsigned bodies to the batch that it already waited for, and the batch signs them by key (K24). A call after a pause still starts at once.
An id covers only the body, so a row can be signed again in any bulk.

| Question | Rejected | Chosen |
|---|---|---|
| The size of a shared bulk | 512 or 4,096. From 64 rows per signature a node paces the request beside the member's own small ones (D1, D3) | 63, which removes 98% of the signatures. With a Rust key that may block, 500 |
| One row causes a refusal | Failing the bulk | Python signs again by call. Rust divides the bulk by 8 each time, because its key may be slow. HTTP status 413 also divides it |
| Two calls have one order | One tracker for both, although one may be a cancel | Separate bulks |
| A key that may block | Signing in the batch, which delays other keys. A batch for each key, which shares no requests | One signing queue for each key. Its bulks then join the common batch |
| One instance of a key fails | Failing the calls of the other instances | Rust signs smaller bulks, at last with each call's instance. Python combines a subclass's calls only by instance |

The rejected options were not built. In a test, 199 calls that wait for a blocked key take one signature. No PKCS#11 device and no gateway was timed.

## Measurements

All are measured on four local validators with 100 ms blocks, on 32 cores with AVX-512 IFMA. Other work kept the load average at the stated values, which inflates CPU times and causes hedged copies.
Signatures are those that a node verified per transfer. The metric `verified_signatures_total` counted every row of a bulk, and now counts signatures.

Rust, `bench --single` for 4 s, three alternating rounds at a load of about 300. The CPU time includes the benchmark's checks:

| Load | µs per payment before | After | Signatures before | After |
|---|---|---|---|---|
| One key, 15,000/s | 68; 64; 70 | 40; 41; 42 | 1.16 to 1.40 | 0.020 to 0.023 |
| One key, 500/s | 418; 404; 345 | 395; 432; 387 | 1.00 to 1.42 | 0.34 |
| A key for each account, 8,000/s | 67; 68; 65 | 75; 68; 68 | 1.18 to 1.25 | 1.05 to 1.60 |

Python, `python_gateway.py` with 1,200 threads on one core, 5,000/s offered for 4 s, one round at a load of 55 to 80. Each row adds one change:

| Change | One key: µs per payment | Signatures | A key for each call: µs | Signatures |
|---|---|---|---|---|
| Before | 204 | 1.22 | 214 | 1.22 |
| Shared bulks | 184 | 0.02 | 262 | 1.19 |
| Trackers hold bytes; fewer closures and generators | 148 | 0.05 | 214 | 1.21 |
| No stored context; no copy of an unshared unit | 164 | 0.05 | 216 | 1.23 |

So threads gain only with a shared key. At 20 payments/s the builds do not differ: 4,687 and 4,588 µs before, 5,005 and 4,234 after, with p50 114 and 91 ms against 118 and 78.

## Python at 5,000 payments/s

Unpinned threads settled 2,135/s before and 3,163/s after with one key, and 2,121 and 2,184/s with a key for each call (load 30 to 50). Each payment wakes a thread twice, and each
wakeup moves the interpreter lock to another core. `start_payment` returns a future instead, and runs the same steps. Unpinned, with 5,000/s offered:

| Run | One key | A key for each call |
|---|---|---|
| 6 s, load 30 to 40 | 4,955/s, p99 170 ms, 149 µs | 4,939/s, p99 255 ms, 195 µs |
| 30 s, load about 150 | 4,481/s, p99 4.3 s, 150 µs | 2,507/s, p99 30 s, 271 µs |

The rates include the last payment's latency. With a key for each call, garbage collection took about a quarter of the CPU time and signing 15%. Collection grows with the
number of open payments, so a process that falls behind becomes slower. The last change of the table above cut this case from 221 and 265 µs to 175 and 202 (load 130 to 150).

| Wrong guess | Result |
|---|---|
| A stored context is cheaper than one for each step | It keeps three more objects alive for each open payment |
| libsodium signs in 19 to 25 µs instead of 34, and releases the interpreter lock | 238 and 247 µs per payment, against 175 and 202. It was a one-line change of `sign_message`, and has no commit |
