# Bug 420: a key rotation drops admitted transfers

A model tester found it on 04284e4. A rotation in a halt dropped 60% of a backlog, and one under load about 2 s of intake.

**Cause.** A key change clears the lane at every node, and only a node with the new key resubmitted its transactions. The old node kept admitting transfers that no peer accepted.

**Fix.** The next two connected, voting validators take the cleared transactions as intake. The owner refuses intake from when it knows the pending rotation or removal, and seals at once (C26). Deferring the rotation until the lane is empty was rejected, because a stolen key could delay its own replacement.

**Test.** `test_bug_420_*` in `testing/regressions`. The original case failed again with the programs of 04284e4.

**Cost.** The cleared transactions are sent twice, and the replay window skips the second copy. The owner answers `backlog_full` while the operation is pending.
