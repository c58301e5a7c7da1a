# Bug 933 (open): standbys at unregistered addresses cannot dial each other

A model tester found it with bug 925. It is also in 04284e4. After three primaries are killed, their standbys hold the signers, and the chain halts.

**Cause.** Sessions are dialed only at registered addresses and seeds. A standby reaches each primary, but no standby or observer reaches it.

**Why it is open.** Only a third node knows a standby's address, so a fix needs a new mesh message that relays authenticated addresses.
It was not attempted, for lack of time.

**Test.** `test_bug_933_finality_resumes_after_three_primaries_crash`, an expected failure.
