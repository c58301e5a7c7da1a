# Bug 3410: `signer assign` fails after 2 s, although the signer makes the assignment

Found by a model, in the `maintenance` scenario under [injected stalls](../uneven-stalls-heavy.md) of up to 1.5 s.

**How it showed** (measured, 1 run). The command failed with `Resource temporarily unavailable (os error 11)`. The node's log shows that it then became the assigned one.

**Cause.** The request had the timeout of a batch signature, which needs no I/O. But the signer first waits for a running sync of its signing record, and then syncs the assignment's file.

**Fix.** It has the 10 s of a consensus request, which also includes a sync. The error says that the signer did not confirm the assignment.

**Test.** `test_bug_3410_*` in `crates/node/node/src/signer/tests.rs`.

**Cost** (not measured). If the signer stops during that request, the spare reports it after 10 s instead of 2.
