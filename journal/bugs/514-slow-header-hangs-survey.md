# Bug 514: One node that sends an HTTP header slowly hangs the SDK

A model tester found it on 04284e4.

**How it showed.** One call never ended, and every other one gave `OutcomeUnknown`.

**Cause.** A socket's timeout bounds one `recv`. The survey compared ancestors in the calling thread, under its lock.

**Fix.** `RequestSocket` applies one deadline to all of a request's I/O. The comparisons run concurrently in workers, for 1.5 s at most. The wait for another thread's survey counts against the timeout.

**Cost.** Each `recv` and `send` passes through Python code. That was not measured.

**Test.** `testing/regressions/test_bug_514_*.py`, and `test_bug_514_*` in `test_sdk_connections.py`.
