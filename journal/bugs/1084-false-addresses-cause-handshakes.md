# Bug 1084: a peer makes a node start a TLS handshake every second, at any address

**Resolved by the [spare](../spare-as-observer.md).** Nodes no longer dial reported addresses. The rest describes the standby of c2c08686.

A model reviewer of the fault model found it by reading. It came with the fix of bug 933.

**Cause.** For a validator without a session, a node dialed any address that a known peer reported (N26), and a false answer had no consequence.

**Fix.** After an answer that did not prove the key, that peer is not asked about that validator for 1 s, which doubles up to 16 s.
A loopback, unspecified or link-local address counts only from a peer that has one of that kind.

| Option (by reasoning) | Why it was not taken |
|---|---|
| A longer backoff, or one for all validators | True answers fail during a partition, and the backoff delays the first session after it |
| Ask validators first | None has an address for a validator that is down, so the other peers would still be asked. Never asking them fails if the only common peer is a seed |
| Addresses that the validator signs | It needs new messages for peers and the signer, and an advertised address on each standby |

**Tests.** `test_bug_1084_*` in `crates/node/network`. The one for local addresses calls the predicate, and opens no socket.

**Cost** (counted). After a long partition, two standbys that never had a session can connect up to 16 s later.

## Open

A peer still selects any other address, including a private one, for one handshake per 16 s and missing validator.
`test_bug_1084_address_that_the_validator_never_announced_is_not_dialed` is expected to fail.
