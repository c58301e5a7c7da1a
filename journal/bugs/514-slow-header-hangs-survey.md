# Bug 514: One node that sends an HTTP header slowly hangs the SDK

A model tester found it on 04284e4.

**How it showed.** One call never ended, and every other one gave `OutcomeUnknown`.

**Cause.** A socket's timeout bounds one `recv`. The survey compared ancestors in the calling thread, under its lock.

**Fix.** `RequestSocket` applies one deadline to all of a request's I/O. The comparisons run concurrently in workers, for 1.5 s at most. The wait for another thread's survey counts against the timeout.

**Cost.** Each `recv` and `send` passes through Python code. With all SDK fixes of this group, a payment took 0.48, 0.47 and 0.43 ms of CPU time, against 0.45, 0.41 and 0.44 ms before. A read took 0.6, 1.3 and 1.4 ms, against 0.8, 1.6 and 1.2 ms (measured alternately, 200 threads, on a loaded machine).

**Test.** `testing/system/clients/test_slow_http_header.py`, and `test_bug_514_*` in `test_sdk_connections.py`.
