# Bug 962: a validator that is stopped while its signer is down drops transfers that it accepted

A model tester suspected it from the code. In a model-written script, 2 of 40 `pending` transfers were lost after a kill of the signer and a SIGTERM (1 run). With the fix none was (3 runs).

**Cause.** Intake that was routed to the own lane stayed there until the key signed a batch, and a stopping validator forwarded nothing.

**Fix.** After a failed signature the node forwards that batch's transactions, also during a shutdown (C27).

**Options** (by reasoning). Forwarding only at the shutdown is too late, because a node leaves the mesh 4 s after its signer's last reply.

**Limit.** Up to 32 batches leave every 0.25 s (bug 1016), and only while the node has peers. It logs a warning if it stops with unsent transactions.

**Test.** `test_bug_962_*` in `crates/protocol/replica/tests/protocol/forwarding.rs`. It failed without the fix.

**Cost** (not measured). A transaction that another validator forwarded can be sealed twice, as after any missed deadline.
