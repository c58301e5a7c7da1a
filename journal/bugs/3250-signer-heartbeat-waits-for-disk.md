# Bug 3250: a signer's heartbeats wait for its disk

A model reviewer found it by reading, as a cause of two tests that failed in CI.

**How it showed** (measured in the test). While the write of `assignment.json` blocks, no heartbeat, handshake or vote is answered. After 4 s the node gives up the validator key.

**Cause.** The signer wrote that file, for a new executor program or another assigned node, under the lock that every request takes.

**Fix.** The file has its own lock. A background thread stores a changed program. An assignment is still synced before it takes effect.

**Cost.** A heartbeat's reply no longer shows that its program is stored. After a crash in between, the node's next heartbeat reports it again.

**Test.** `test_bug_3250_*` in `crates/node/node/src/signer/tests.rs` blocks the write with a FIFO. It failed before the fix.
