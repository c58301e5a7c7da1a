# Bug 3060: thousands of concurrent SDK reads exceed their timeout

A model tester found it in c2c08686.

**How it showed** (measured, on four shared cores). 4,000 threads each call `get_account` once within 4 s, on a healthy devnet. 1,101 calls took over 32 s, the longest 49 s, and 1,118 failed.

**Cause.** Nothing limited the reads. Each has two more threads and connections, which poll, so the work per call grew with the number of calls.

**Fix.** `CallQueue` starts 64 calls at once, and the others in the order of their arrival, within their timeouts. The same run has no failure, and its longest call takes 5 s.
Reads that wait for the read barrier, other reads, downloads and waits for a receipt (256) have separate queues. With one queue, a halt would block `allow_stale` reads and the lookups of payments.

**Options,** by reading. A semaphore loses a permit if a signal handler raises just after the acquisition (bug 515), and lets a thread in a loop overtake the queue. A pool of worker threads would keep running a call whose caller was interrupted.

**Cost.** One client makes at most 64 reads of a kind per round trip: 800 per second at 80 ms (calculated). Waits for a block, of which a stream has one, have no limit.

**Tests.** Three in `sdk/python/tests/test_sdk_large_calls.py`.
