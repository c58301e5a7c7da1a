# Bug 1148: a key rotation on the other branch hides a fork

A model found it by reading, during the fix of [bug 1108](1108-one-pruned-node-hides-fork.md), and a model-written test showed it.

**How it showed.** A client had stored a head of one branch. The other branch replaced its keys above that height. The client then read from that branch, and reported no conflict.

**Cause.** The survey skipped the heights of retired epochs, because caching such a block needs a hash chain (K5).

**Fix.** Both libraries compare that block with the former head directly, and do not cache it. Another block with a valid certificate is a conflict (K7). The head must still be valid: a transition can end its epoch below a head that a failed survey left in memory.

**Cost** (counted). One request in the first survey after a retirement.

**Tests.** `test_bug_1148_*` in `crates/node/api/tests/api/client_former_keys.rs` and `sdk/python/tests/test_sdk_state.py`.
