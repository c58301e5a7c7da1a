# Bug 1083: an emptied validator with a slow clock syncs the abandoned branch

**Closed by the [restart manifest](../restart-manifest.md),** with bug 963. The text below describes the earlier design, whose rules F5 to F8 and tests are gone.

A model tester found it on f84e0518. It is a remaining case of bug 963.

**How it showed.** A validator ran on the abandoned branch. An emptied one without `trusted_header`, whose clock was 120 s slow, synced that branch (3 of 3 runs).

**Cause.** A branch counted as growing if the time of the peer's head, which was not verified, was after the node's start by the local clock.

**Fix** (F7). That head must also be higher than the first one that the peer stated, and have a valid certificate under the peer's verified membership.

**Options** (by reasoning). The height alone also rises while the peer syncs abandoned blocks. Without any rule for a growing branch, an emptied node could not sync after key rotations (bug 994).

**Open**, as part of bug 963. With a clock that is earlier than the last abandoned block, the node still accepts a validator that is itself syncing that branch, or a Byzantine one that states its heads in order.
The runbook's `trusted_header` excludes both.

**Test.** `test_bug_1083_*` in `testing/regressions`. The one with a syncing peer is extended, and expected to fail with the slow clock. No test has a peer that forges the header.

**Cost** (counted). An emptied node accepts a growing branch one query later, which is 1 s. It verifies one certificate per such peer and second.
