# Bug 1132: one failed link halts the chain while a validator is down

A model tester saw it once, and another reproduced it. 04284e4 has it too.

**How it shows** (measured, four validators, 200 ms blocks). One validator is stopped, and the other three finalize blocks. Then the link between two of them fails, and both still reach the third.
In each of six such combinations the chain finalized at most three blocks in 40 s. With all four running, one failed link did not slow it: about 200 blocks.

**Cause** (by reading the specification). The quorum needs all three. Without collectors each validator sends only its own votes (C4), so neither end of the link sees a prevote quorum, and neither precommits the block.

**Fix.** A stalled validator requests the votes of those that it cannot reach from its other peers (R9 to R12). [partial-failures.md](../partial-failures.md) has the options.

**Tests.** `test_bug_1132_*` in `testing/system/consensus/test_minimal_quorum_with_failed_link.py` and `testing/simulator/tests/link_cuts.rs`.
