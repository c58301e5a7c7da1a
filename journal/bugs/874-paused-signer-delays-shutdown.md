# Bug 874: a paused remote signer makes a shutdown fail

A model tester found it on 04284e4. After SIGTERM, the node took 10 s and exited with 1, in 2 of 5 tries.

**Cause.** The shutdown waits for the current signer request, and both had a timeout of 10 s. Since bug 401 a lost signer ends a request sooner, but not the handshake of the next connection.

**Fix.** That handshake has the key connection's timeout of 2 s.

**Test.** `test_bug_874_*` in `crates/node/node/src/signer/tests.rs`. The original case was not run again.

**Cost.** None, because the key connection already needs a handshake within 2 s.
