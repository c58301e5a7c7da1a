# Bug 951: a rotation to a node that has just started halts the chain

A model tester saw it in 17 of 18 runs on 63476180, with one validator down and a rotation about a second after the new node's start.

**Cause.** A signer's recovery waits one second for the statements of absent validators. If the rotation came first, the recovery or abstention ended only with every validator, or with a rejoin.
`submit` warned and advised a restart, but did not wait. A restarted observer even counted as ready during its recovery, also for an addition.

**Fix.** While the quorum needs a connected node with the new key that is not ready, `submit` waits, and submits nothing after `--timeout`. An observer is not ready while its signer recovers.
Without such a node, `submit` proceeds at once, because a stolen key must be replaced whatever that costs (bug 703). That warning now names the rejoin.
A fixed wait before every needed rotation was rejected for that reason. The submitting node cannot see an observer that it does not list, or that has not connected yet.

**Test.** `test_bug_951_*` in `testing/regressions`.

**Cost** (not measured). Such a rotation waits for the recovery, about a second.
