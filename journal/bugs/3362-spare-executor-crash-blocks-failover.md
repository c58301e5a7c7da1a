# Bug 3362: one crash of a spare's executor blocks the failover in a halt

A model tester found it. The fix of [bug 3302](3302-failed-import-counts-as-ready.md) caused it.

**How it showed** (measured). The spare's executor was killed, and then the active node. `signer assign` was refused for the whole 100 s of the test, and the chain stayed halted.

**Cause.** The failure now made the spare unready, but only a commit restarted its executor, and a halt has none.

**Fix.** The session's status timer restarts it too.

**Cost.** Two starts are still 60 s apart, so a crash in the first minute delays a failover by the rest of that minute.

**Test.** `testing/system/failover/test_failover_after_executor_crash.py`. The tester's version of it failed before the fix.
