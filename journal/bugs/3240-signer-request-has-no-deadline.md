# Bug 3240: a request to a remote signer has no deadline

Found by a model, in a run of the test of [bug 975](975-unresponsive-signer-strands-pending-transfers.md) under injected stalls.

**How it showed** (measured). With a paused signer, and a node that was stopped for up to 0.6 s at a time, that test lost accepted transfers in 7 of 8 runs, once 393 of 448.

**Cause.** The timeouts of 2 s and 10 s were the socket's, which start again at each read. A stop of the process interrupts a read with `EINTR`, and the TLS library repeats it. So does each received byte.
The node never noticed the silent signer. It kept accepting transfers, held them for a signature, and dropped them at its shutdown.
A host that merely does not schedule the node interrupts no read. Signals, a debugger and a signer that sends slowly do.

**Fix.** All reads of a request share one deadline, as those of the handshake do since bug 3251.

**Test.** `test_bug_3240_*` in `crates/node/node/src/signer/tests.rs`.

**Cost** (counted). One more system call for each read from the signer.
