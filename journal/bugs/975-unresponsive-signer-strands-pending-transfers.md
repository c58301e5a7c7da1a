# Bug 975: a validator whose signer does not respond accepts transfers that it cannot send

A model tester found it. The fix of bug 962 missed this case.

**How it showed.** With a paused signer, 2 of 598 `pending` transfers were lost at a SIGTERM of the node (measured, 1 run).

**Cause.** The node still accepted transfers when it left the mesh, 4 s after the signer's last reply. It could then neither seal nor forward them.

**Fix** (C27). A node's intake capacity is 0 while it is disconnected from its remote signer. That starts at the first failed request, which leaves about 2 s to forward the accepted transfers.

**Options** (by reasoning). Refusing only once the node leaves the mesh strands the transfers that it accepted just before.

**Limit.** That of bug 962: one batch leaves every 0.25 s.

**Test.** `testing/regressions/test_bug_975_*`. It failed without the fix.

**Cost** (not measured). During a restart of its signer, a node refuses new transfers as it does with a full backlog. It used to forward them.
