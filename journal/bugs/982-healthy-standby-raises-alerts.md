# Bug 982: a healthy standby raises three alerts

A model tester found it by reading. With Prometheus, a standby met the conditions of `QledgerNotVoting`, and of the critical `QledgerSigningFailed` and `QledgerIsolated`.

**Cause.** A standby has neither its signer nor peers, and no metric told it from a failed validator.

**Fix.** A node exports `qledger_standby`, and the three rules exempt it. They apply again once the signer fails or serves that node.

**Test.** `testing/regressions/test_bug_982_*`. It failed without the fix.

**Cost.** One more gauge. No alert shows that a former primary is now the standby.
