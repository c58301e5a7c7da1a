# Bug 1106: an owner's restart directly after its key rotation adds a third copy of its backlog

**Fixed in version 4.** [A rotation keeps the lane](../rotation-keeps-lane.md), so nothing is copied. The test is `test_backlog_of_a_halt_settles_once_after_a_rotation` in `testing/system/governance`. The rest of this file describes c2c08686.

A model tester found it. It is a regression of the fix of [bug 1055](1055-owner-stores-rotation-and-loses-batches.md), and lets [bug 998](998-rotation-duplicates-expire-backlog.md) occur with a smaller backlog.

**How it shows** (measured). A halt's backlog of 1,064,960 transfers is 51% of a reduced burst pool. Its owner restarts with the new key once it has stored its rotation.
After 30 blocks the backlog was 561,152 to 704,512 in 3 runs, and 5 of 12 new transfers took over 8 s. An earlier build drained it in 3 of 3 runs, but not at 55% (1 run). No loss was observed, and expiry was not tested.

**Cause** (by reading). The owner omits only what has executed or expired, while the two successors' copies are still in their lanes.

**Why it is open.** No fix was built. Undoing the fix of bug 1055 loses pending transfers, which is worse.
A queue in memory could hold the owner's copy until the backlog has drained. But that copy can be the only one, and a crash would lose it (bug 1013), so the batch log must first pin it.

**Test.** `testing/regressions/test_bug_1106_*`, which is expected to fail. With the reverted fix of bug 1015, it failed in 1 of 2 runs.
