# Bug 709: a joiner is slowed by a minority, or cancelled by other joiners

Reviews of 04284e4 found both cases by reading. They were shown with mock transports, not on a network.

**Cause.** A joiner that few validators serve took the newest checkpoint, whoever offered it. A server kept only the two checkpoints that were read last, by any peers.

**Fix.** Without a checkpoint of a third of the stake, the joiner takes that of over half of the stake that serves it (Y6). Each peer has its own lease, which no other peer displaces (Y2). More leases with the old eviction were rejected, because one peer could still cycle through them.

**What stays.** Faulty validators with half of the stake that serves a joiner can slow it, and four served keys can hold all leases. A checkpoint is then served only while it is among the two newest.

**Test.** `test_bug_709_*` in `crates/node/sync/tests/sync/state_sync.rs`.

**Cost.** Joiners can keep four replaced checkpoints on a server's disk instead of two.
