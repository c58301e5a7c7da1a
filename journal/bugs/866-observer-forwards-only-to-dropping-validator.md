# Bug 866: an observer forwards only to a validator that drops its intake

A model tester found it in the code of 04284e4. It was shown on one replica with scripted peers, not on a network.

**Cause.** An observer forwards to its nearest validator, and sees no batches. A faulty one that was nearest, or answered a probe in advance, could drop every transaction and every resend.

**Fix.** After a client's resend, the observer ranks the first receiver last for 60 s (C27). Nonces in probes were rejected, because a faulty validator can really be nearest. Forwarding again without a resend was rejected, because it would multiply a backlog.

**Test.** `test_bug_866_*` in `crates/protocol/replica/tests/protocol/forward_limits.rs`.

**Cost.** An observer remembers up to 524,288 signature prefixes. After resends in a backlog, it can use a farther validator for a minute. A dropped transaction still waits for its resend.
