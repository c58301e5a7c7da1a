# Bug 933: standbys at unregistered addresses cannot dial each other

A model tester found it with bug 925. It is also in 04284e4. After three primaries are killed, their standbys hold the signers, and the chain halts.

**Cause.** Sessions were dialed only at registered addresses and seeds. A standby reaches each primary, but no standby or observer reached it.

**Fix.** A node asks a random peer for the address of each validator without a session, and dials the answer (N26). TLS proves the key, so the answer needs no signature.

| Option (by reasoning, not run) | Why it was not taken |
|---|---|
| Register the standby's address | It changes the membership that clients verify, and existing networks would need a change for each validator |
| Gossip addresses that their owners sign | A node on `0.0.0.0` does not know its address, and a remote signer would have to sign a new kind of message |
| Ask on a request connection | A handshake for each query, which a remote signer must sign |
| Send addresses with every heartbeat | Traffic while nothing is missing |

**Upgrade.** The two records belong to wire version 4, which is unreleased. 04284e4 has version 3 and has no session with it in any case (bug 860).

**Test.** `test_bug_933_*` in `testing/regressions` and `crates/node/network`.

**Cost** (counted). For each missing validator, at most one query of 41 bytes, one answer and two dials per second. Nothing in a full mesh.

**Limits.** Both nodes need a session with a common peer, so one node must run at a registered address or a seed's. With none, no process knows another's address.
One of the two must accept connections at its source address and listening port. A validator with an address override is dialed only there.
