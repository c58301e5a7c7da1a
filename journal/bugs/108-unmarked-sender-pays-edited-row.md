# Bug 108: an unmarked sender pays an edited row

A model tester found it on 04284e4. A copy without the journal held only the 17th sender's row, with another amount, and paid it.

**Cause.** Only the 16 lowest senders of the first file sent a marker. The limit dated from markers that were rejections, which have a budget.

**Fix.** Every sender sends the marker before any row, also one that a later version adds. It always has the first file's digest. A journal of an earlier release sends the missing markers in its next run.

**Test.** `test_bug_108_every_sender_has_a_marker` in `crates/cli/tests/operations/pay_copies.rs`. With the program of 04284e4, the copy exited with 0.

**Cost.** One transaction and statement entry for each sender beyond 16. A sender whose marker is refused now stops the whole batch.
