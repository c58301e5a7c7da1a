# Bug 515: A `KeyboardInterrupt` can hang every later payment of a `Client`

A model tester found it on 04284e4.

**How it showed.** After an interrupt early in `send_payment`, later calls never ended.

**Cause.** The calling thread acquired a coalescer's lock before its `try`. It could also leak a wakeup permit, the survey's lock or a probe's reservation.

**Fix.** A coalescer's and a probe's reservations expire. Once a second, a waiting call schedules its coalescer again, or restores a permit. The survey's lock is an `RLock` that `finally` always tries to release.

**Options.** A permanent thread per coalescer would keep an unclosed client alive. It was not built.

**Cost.** A call after such an interrupt can take 1 s longer.

**Test.** `testing/system/clients/test_interrupted_sdk_call.py`. `sdk/python/tests/test_sdk_interrupts.py` raises at every call and return in turn.
