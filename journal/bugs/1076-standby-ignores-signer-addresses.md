# Bug 1076 (open): a standby without seeds finds no peer

A model tester found it, in a [check of the fault model](../reviews/fault-model-arguments.md).

**How it shows** (measured). After the other three validators had moved, a standby got the signer and did not vote in 40 s. The same happens if they have all failed over to their standbys.

**Cause.** A standby does not follow the chain, so it dials only the addresses in genesis. Nothing passes it those that its primary knew.

**Test.** `testing/regressions/test_bug_1076_*`, which is expected to fail.
