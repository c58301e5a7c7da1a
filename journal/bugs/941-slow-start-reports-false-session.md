# Bug 941: a starting node reports a validator session that it does not have

A model tester found it in the fix of bug 910. An isolated standby that took over 250 ms to open its files kept the signer from the primary, and the chain halted.

**Cause.** Heartbeats began before the isolation check was installed, and reported "not isolated" until then.

**Fix.** A node without that check reports itself as isolated. The fix of bug 933 had done that for the start, and it now also holds for the shutdown.

**Test.** `testing/regressions/test_bug_941_*`.

**Cost.** None expected (not measured).
