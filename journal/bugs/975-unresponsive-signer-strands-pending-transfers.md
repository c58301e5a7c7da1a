# Bug 975: a validator whose signer does not respond accepts transfers that it cannot send

A model tester found it. The fix of bug 962 missed this case.

**How it showed.** With a paused signer, 2 of 598 `pending` transfers were lost at a SIGTERM of the node (measured, 1 run). The tester lost up to 162 of 451 on overloaded cores.

**Cause.** The node still accepted transfers when it left the mesh, 4 s after the signer's last reply. It could then neither seal nor forward them.
It also kept them if every peer had missed a deadline in the last 15 s. Whether that caused the larger losses was not measured.

**Fix** (C27). A validator refuses submissions while it is disconnected from its remote signer. That starts at the first failed request, which leaves about 2 s to forward the accepted transfers.
After a failed signature it also forwards to avoided lanes, starting with the one whose avoidance ends first.

**Options** (by reasoning). Refusing only once the node leaves the mesh strands the transfers that it accepted just before.

**Limit.** That of bug 962: one batch leaves every 0.25 s.

**Test.** `test_bug_975_*` in `testing/system/failover/test_transfers_with_unresponsive_signer.py` and `crates/protocol/replica/tests/protocol/forwarding.rs`. Both failed without the fix.

**Cost** (not measured). A validator reports its signer as unavailable after 2 s without a reply, instead of 4 s.
