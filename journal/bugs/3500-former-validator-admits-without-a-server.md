# Bug 3500: a node with a replaced or removed key answers `pending`, and delivers nothing

A model tester found it.

**How it showed** (measured). The node kept running after its key's rotation or removal, and another validator restarted. It then admitted transfers that never executed: for 2 s, or without end if its key was not in the genesis.

**Cause.** A node that is no validator had intake capacity as soon as any validator had a session with it. A restarted validator has sessions with keys that it does not serve.

**Fix.** That capacity needs a validator that has sent a message in its current session.

**Test.** `test_bug_3500_*` in `crates/protocol/replica/tests/protocol/forward_limits.rs`. **Cost:** an observer admits only after its first peer's status message.
