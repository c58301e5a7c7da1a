# Bug 1386: rounds fail if every collector is Byzantine

The simulator's test began to fail when staged changes altered its schedule. With its seed, one proposer declined at height 8 and the next was silent. No block was lost.

**Cause** (traced). A validator whose certificates are withheld learns from its peers' claims that the height is final, and fetches the block, although it has executed it.
After two such blocks it counted as lagging (C13), so it declined its turn and announced nothing.

**Fix.** Only a block that the node has not executed counts towards lagging. In 12 seeds no round fails after height 2. Before, 2 of 8 seeds had three and five such rounds (simulated).

The test also compared the failed rounds of the network's start, of which there are 4 to 7, depending on the schedule. It now requires none after the start.

**Test.** `test_bug_1386_*` in `testing/simulator/tests/collectors.rs`.
