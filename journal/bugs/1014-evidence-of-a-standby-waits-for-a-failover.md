# Bug 1014: the evidence of a standby waits for a failover

**Resolved by the [spare](../spare-as-observer.md).** A demoted node is an observer that sends its evidence and stored proposals, and validators acknowledge them (G15). The rest describes the standby of c2c08686.

A model tester found it in the review of [bug 988](988-simulator-expects-evidence-from-offline-standby.md). It was shown only in the simulator.

**How it shows.** The only honest witness of a double proposal loses the signer before its evidence reaches a peer. All honest nodes then run on a working network,
but no block records the proof (P5) until the next failover, which may never occur.

**Cause.** A node without its signer leaves the mesh, and has no other channel for evidence. The fix of bug 988 added a failover by the simulated operator, which no guide requires of a real one.

**Open.** No fix was attempted. The standby could pass its evidence through the signer, or connect as an observer. Both change a protocol.
The handover of [bug 1016](1016-signer-reconnection-loses-pending-transfers.md) cannot help, because in this case the node's messages are lost until after the failback.
An observer's key would need a listing by other operators. The signer would have to accept and store data from a node that it refuses.

**Test.** `test_bug_1014_*` in `testing/simulator/tests/extended_faults.rs`, an expected failure.
