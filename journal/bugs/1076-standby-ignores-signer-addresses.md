# Bug 1076: a standby without seeds finds no peer

**Resolved by the [spare](../spare-as-observer.md).** A spare has the current registry. Two promoted spares need a moved address, which is in the fault model. The rest describes the standby of c2c08686.

A model tester found it, in a [check of the fault model](../reviews/fault-model-arguments.md).

**How it shows** (measured). After the other three validators had moved, a standby got the signer and did not vote in 40 s. The same happens if they have all failed over to their standbys.

**Cause.** A standby does not follow the chain, so it dials only the addresses in genesis. Nothing passes it those that its primary knew.

**Fix** (N27). A node that is connected to a quorum stores its peers' keys and addresses at the signer. Any other node that the signer serves dials them.
They grant no role, so a rotated key stays unknown until the node has verified the rotation (N18).

**Options** (not built). The signer's membership lacks the addresses of standbys, and is lost at its restart. Dialing the addresses as seeds would accept any key that answers there.

**Tests.** `testing/regressions/test_bug_1076_*`: moved validators, moved and rotated ones with a signer's restart, and four failovers in turn. All three were seen failing.

**Cost** (counted). One request per second, with 39 bytes per IPv4 peer each way; one thread in the node and one in the signer; one synced write per change of the list.

## Open

If all validators fail over at once, no signer has the address of any standby, and only `seeds` connect them. A waiting standby would have to publish its address through its primary.
`test_bug_1076_standbys_vote_after_a_simultaneous_failover` is expected to fail.
