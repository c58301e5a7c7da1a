# Bug 1385: `signer assign` can fail while the node reconnects to its signer

Found by an intermittent test failure. It is fixed.

**How it shows.** Just after the signer restarts or becomes reachable, `signer assign` exits with status 1 and "cannot connect to the signer: peer closed connection".
The assignment is unchanged.

**Cause.** The command and the heartbeat thread both call `RemoteSigner::send_heartbeat`, which connects without holding a lock. Each opens a key connection.
The signer keeps one per client key, so it closes the earlier one.

**Fix.** A lock serializes heartbeats, so only one thread reconnects. It is not the connection's lock, because a batch signature must fail at once while the signer is unreachable.

**Test.** `testing/system/failover/test_assignment_during_reconnection.py`.
