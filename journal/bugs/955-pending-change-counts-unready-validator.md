# Bug 955: a waiting change is recorded as soon as the needed validator reconnects

**Fixed in version 4.** Only a node that has caught up [signs its readiness](../staged-changes.md). The tests are in `testing/system/governance`. The rest of this file describes c2c08686.

A model tester found it in the fix of [bug 920](920-pending-change-recorded-after-a-failure.md).

**How it showed.** The validator returned 300 blocks behind on a slow disk, and the chain halted for 38 s. With a wrong clock, it stayed halted.

**Cause.** The proposer counted every connected validator that reported no fault. One that has just started reports none.

**Fix.** The proposer also uses the readiness of the admission. It omits the change if the validators without one, or without all, of the unready ones have a quorum now and none afterwards.

**Options.** Neither was built. Comparing only the ready validators' quorums checks nothing after a restart of the others. Requiring a ready quorum afterwards lets a validator that every quorum needs
delay all changes by a false claim, while it keeps voting.

**Limit.** While the ready validators have no quorum, as for two blocks after a restart, the check misses a change that needs any one of several unready validators. It must then assume that most of them vote. An expected-failure test shows it.

**Test.** `test_bug_955_*` in `protocol/pending_changes.rs`.

**Cost** (counted). Per proposal with a pending change, up to two quorum evaluations for each unready validator. A change waits for two blocks after the start of a validator that it needs.
