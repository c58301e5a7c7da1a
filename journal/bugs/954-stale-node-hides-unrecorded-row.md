# Bug 954: through a node that is behind, `pay` misses a row of an earlier release and pays its edit too

A model tester found it in the fixes of bugs 107, 111 and 880. One correct node was cut off for 8 s, and the recipient got 1,450 instead of 700.

**Cause.** The searches for such rows ended at the verified height, which a client with a stored head reads without the read barrier. Unlike a lookup, consensus does not repeat them.

**Fix.** Each passes the read barrier first. So does the search for transfers of rule version 1, while one can still settle (from reading, without a test).
A second search after the run's marker was not built: the earlier release can pay its row after that too, which is known issue 107.

The same tester noticed that a later reduction of `max_lifetime` shortened the block scan of bug 107. It now uses the longest lifetime since the upgrade.

**Test.** `testing/regressions/test_bug_954_*`, and `test_bug_107_later_reduction_*`. All four cases paid the edit without the fix.

**Cost** (counted). One read at every listed node for each edit, and for each new batch on a chain that ran rule version 2. Those runs wait while no listed node reaches a supermajority.
