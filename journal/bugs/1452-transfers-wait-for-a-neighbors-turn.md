# Bug 1452 (open): behind failed links, transfers wait for a neighbor's turn

The simulator found it: seed 1,793 on 81552702. No answer is wrong, and finality continues.

**How it shows** (simulated). The link between a validator and the one with 62% of the stake is cut. The latter proposes 90 blocks in a row, because the others are under a penalty (C5), and includes none of that validator's transfers.

**Cause.** A batch reaches only the peers of its owner (C28), and those with a route to the owner (R12). Routes are searched only while a height stalls. If the collectors receive a quorum, none stalls.

**Why it is open.** No fix was tried. A holder could announce the heads of lanes that blocks keep omitting. That must not cost every validator a list of all lanes whenever there is a backlog.

**Test.** `test_bug_1452_*` in `testing/simulator/tests/link_cuts.rs`, which is expected to fail.
