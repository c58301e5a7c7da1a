# Bug 1950: Rust tests fail on a busy machine

**How it showed** (measured). Four tests failed at a load average above 120 on 32 cores. Each test program with real
time was then run on one or two cores, beside busy loops, or with SIGSTOP and SIGCONT for up to 1.5 s at random. That
failed eighteen more. One cause was a race in the product ([bug 1951](1951-repeated-submit-races-with-its-block.md)).

| Tests | Cause | Fix |
|---|---|---|
| A later dial replaces a session | Scheduling lag extends the handshake timeout beyond the test's sleep | The test advances tokio's clock |
| Remote signer | Timeouts of 2 s | The tests set the timeouts. A second process is now admitted only by a disconnection in one test, and only by silence in another |
| API, client, and the stall timeout of a mesh request | Timeouts from 300 ms | Their clock counts at most 4 ms for each delay of the test's thread (`tests/api/clock.rs`) |
| Pacing, queued statements | Pacing and the queue timeout continued while a worker waited for a core | The clock is frozen, so positions and counts are exact |
| Mesh liveness | Lag extends a timeout by up to 30 s, and the tests waited 20 s | They wait 120 s, and their limits exclude a pause of the process |
| Benchmark | A node's answer and the block's receipts arrive in either order | The mock withholds one of them |
| Evidence before a state sync | Backfill can store a block before the evidence | The peer withholds its blocks |
| Restart after a fork | The nodes of one branch stop at different heights | The highest head is the base |
| A transfer directly after `qledger upgrade` | It reads the rule version without the read barrier | The test first reads through the barrier |

**Other options** (by reasoning). A plain paused clock skips to the next timer whenever the runtime waits for a socket
or a storage thread. Longer timeouts would add their whole length to each test that expects a timeout.

**Remaining limit.** Tests with node processes use real time, and a delay of about 10 s can still fail one.
