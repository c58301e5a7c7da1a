# Bug 3251: the handshake with a signer has no deadline

Injected stalls found it.

**How it showed** (measured). The test of [bug 874](874-paused-signer-delays-shutdown.md) took 23 s and, in another run, 202 s, against a limit of 9 s. A node's shutdown waits for that handshake.

**Cause.** The timeout was the socket's, which starts again after each signal and each received byte.

**Fix.** One deadline covers every read of the TLS handshake, at both ends. After it, a read still gets what arrived while the process was not scheduled.
The frames after the handshake keep the socket's timeout: their sender has proved its key.

**Test.** `test_bug_3251_*` in `crates/node/node/src/signer/tests.rs` sends one byte every 50 ms. It failed before the fix.
