# Bug 1129: after a failed survey, the Rust client skips the fork check

A model suspected it by reading, and a model-written test showed it.

**How it showed.** A running client's survey timed out, because its only reachable node was on another branch and refused the block of its head. The next call returned that branch's account.

**Cause.** The client recorded a later survey at its start, so that concurrent calls would not wait. A failed or cancelled survey thus counted for 10 s. The SDK records only a successful one.
In both libraries, a concurrent call could also store the later head, and the pending comparison ended with the process.

**Fix.** A survey is recorded when it has succeeded, and a lease keeps concurrent calls from repeating it. Both libraries store the uncompared head before they replace it (K3).

**Limit.** A call that is concurrent with a later survey still does not wait for it.

**Cost** (counted). While surveys fail, each sequential call fails, as in the SDK. A head that advances by two blocks during a survey costs one synced file.

**Tests.** `test_bug_1129_*` in `crates/node/api/tests/api/client_state.rs`.
