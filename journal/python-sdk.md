# One payment per call in Python

## Problem

A gateway calls `send_payment` from hundreds of threads. Each call made its own lookups, submission, header read and proof request, and
verified the same certificate again. With 200 threads on one core it settled 47 payments/s, at 20 ms of CPU each. The target is 3,000/s.

## Measurements

All figures are measured with `benchmarks/python_gateway.py`: CPython 3.11, four local validators, 100 ms blocks, 3,000 payments/s offered for
2 to 15 s, and 1,000 threads. The 32-core virtual machine had up to 470 other runnable threads, so rates and latencies were mostly noise, and CPU time varied
up to threefold. Each row adds one change to the row above. The rows ran at the same time, in three rounds; a dash did not finish in 30 s.

| Change | Commit | µs of CPU per payment, pinned to one core | On four cores |
|---|---|---|---|
| Shared submissions and lookups; one fetch of each header and receipt list | 1528596 | 822; 2,823; 1,064 | 21,925; -; - |
| No contended lock, `http.client` for httpx, 8 wakeups at once, fewer batches when they are slow | 46def87 | 991; -; 451 | 1,232; -; 1,335 |
| Calls are generators that the batch's thread resumes | 466ed44 | 319; 632; 287 | 877; 573; 502 |
| Signing keeps the interpreter lock; measured hedging delays | 62342e2 | 345; 787; 453 | 696; -; 500 |

The four parts of the second row were not measured apart. Signing with `ed25519-zebra` takes 66 µs, and with libsodium 29 µs. It shows no gain in the table.
On more cores it gained in three pairs of runs: 1,577 to 1,279 and 958 to 692 µs on 32, and 929 to 642 µs on eight. It stays, because an unpinned process is the default.

The best runs, pinned, settled every payment at 2,870 to 2,880/s with p99 0.51 s. The best unpinned run reached 1,715/s. At 1,500/s, pinned, a payment without
`created_at` cost 577 µs, and `sign_transaction` with `submit_transaction` 516 µs.

**The limit.** The SDK's own steps take 73 µs per payment in one thread, signature included. The benchmark with a sleep in place of the call takes 205 µs
unpinned, for two thread wakeups. Only an API without a thread per call would remove those.

### One pass for each batch

A profile showed 62% of the CPU time in the interpreter, of which a fifth was garbage collection, 19% in the kernel and 12% in signing. Each call ran the whole
payer through two coalescers. `SinglePayer` now checks, signs and submits a batch in one pass, every 20 ms. The verification is unchanged. These figures are measured in
three alternating rounds of 5 s, at a load average of 85 to 130:

| Change | µs per payment, pinned | Unpinned | p99 in ms, unpinned |
|---|---|---|---|
| Before | 307; 288; 280 | 417; 361; 403 | 3,170; 750; 1,101 |
| One pass | 206; 200; 196 | 276; 329; 388 | 1,115; 402; 414 |
| And 2 wakeups at once instead of 8 | 195; 201; 185 | 265; 315; 386 | 509; 313; 399 |

Three further rounds of 10 s gave 283 to 306 µs before and 189 to 199 µs after, pinned, and 344 to 464 and 281 to 335 µs unpinned. The p99 was then
164 to 180 ms pinned and 370 to 515 ms unpinned, against 117 ms for `bench`.

One wakeup at once was no better than two. Signing with libsodium (18 µs) or OpenSSL (26 µs) instead of `ed25519-zebra` (30 µs) showed no gain unpinned, in two rounds.
The rate cannot exceed the thread count divided by the latency, so 200 threads reach 3,000/s only below 67 ms.

## Wrong guesses and failures

| Guess | Result |
|---|---|
| Fewer requests suffice | Unpinned, the first row settled 251/s. Stack dumps showed up to 400 threads queued on one lock, and 119 on httpx's pool. A thread that gets a contended lock holds it while it waits for the interpreter lock, so the queue never drains |
| One batch every 10 ms | When batches slowed, more of them ran at once, which slowed them further. The interval now grows with their number |
| Longer intervals save CPU | Starting calls every 5, 10, 20 or 30 ms cost 299, 370, 296 and 318 µs |
| The number of simultaneous wakeups matters | 1, 2 and 8 cost 651, 771 and 692 µs unpinned. Pinned, 64 cost 437 µs against 289 for 8, in one run |

HTTP/2 was not measured. Coalescing leaves about ten requests open, and httpx would restore the pool lock. The hedging delays have tests, but their gain was not measured.

## Rule version 4

No lookup precedes a payment any more, so `SinglePayer`, the lookups of every node and the statement index are gone, and every call takes one path.

| Question | Rejected | Chosen |
|---|---|---|
| Where receipts come from | A download of the block's whole list, whose cost grows with the other members' load | The multiproof in the submission's answer, as in the Rust client. A proof of absence comes the same way |
| Which thread signs | The caller's, for the reason above | The batch's thread. The caller only builds the body |
| A bulk exceeds a proxy's limit | Failing, although the client has the key | Signing the same bodies again in smaller bulks. Their ids do not change |

The one path costs more than `SinglePayer`. These figures are measured at 1,500 payments/s from 600 threads, pinned, in alternating rounds of 5 s at a load average of 20 to 28:

| Build | µs per payment | p99 in ms |
|---|---|---|
| c2c08686 | 358; 369; 360; 310; 344; 309 | 144 to 159 |
| A batch every 10 ms, beside the first three | 456; 422; 439 | 149 to 170 |
| A batch every 20 ms, which is chosen, beside the last three | 404; 384; 400 | 146 to 168 |

The two intervals do not differ beyond the noise, and 20 ms halves the requests. A profile shows no single cause of the difference from c2c08686.
