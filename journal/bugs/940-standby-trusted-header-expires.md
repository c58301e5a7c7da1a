# Bug 940: a standby's trusted header expires while it waits

**Resolved by the [spare](../spare-as-observer.md).** A spare checks its header at its start, like any observer, and then follows the chain. The rest describes the standby of c2c08686.

A model tester found it. The pruned case is also in 04284e4.

**How it showed.** After a plain restart of the primary, the standby kept the signer without a replica, because the peers had pruned its `trusted_header`. The chain halted. With a header of over 14 days, the standby exited at the failover.

**Cause.** The mesh handshake needs the signer, so a standby first looks for its header at the failover. Its heartbeats reported its sessions, although it could not use them.

**Fix** (Y11). If the configured header is too old or no peer supplies it, the node trusts the parent of the signer's latest header, provided that this is newer than the node's first start with that header.
The data directory records that time, so a restart keeps it. Another `trusted_header` or `resolved_fork_height` resets it.
A node that has found no usable header reports itself as isolated, so the primary gets the signer back after 10 s.

**Options** (by reasoning).
- Always preferring the signer's header would ignore the operator's header after a fork, when the signer is on the abandoned branch. A halted branch has no block that is newer than the node's start.
- The signer's latest header itself may be finalized only on the failed primary.
- Yielding the signer alone leaves no failover.

**Open.** A standby whose first start is after its primary has stopped still needs a header that its peers hold, as any other new node does. That case is an expected failure.
It looks the same as a node whose operator has emptied `data_dir` and set `trusted_header` to leave a false history, on which the signer still is. Without the time condition, the false peers would only have to answer first.

**Test.** `testing/regressions/test_bug_940_*`. The four fixed cases failed without their fixes.

**Cost** (counted). A failover with a pruned header waits 3 s for it. Any other start with a remote signer and an unreached header waits 250 ms more.
