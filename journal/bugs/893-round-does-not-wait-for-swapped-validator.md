# Bug 893: a round does not wait for a slow validator whose swap the quorum needs

The simulator found it with its slow executors, in seeds 100,006,662, 100,010,777, 100,015,357 and 100,018,437. It has not been shown on real processes.

**How it showed.** The operators had swapped enough stake, and one swapped validator needed 1.5 to 4.8 s per block. Hundreds of rounds failed as disputes before its vote (simulated).

**Cause.** A round waits only while the missing prevotes could form a quorum (C15). It counted each for its validator's registered implementation, and no block records a swap in a halt.

**Fix.** The missing prevotes count both without and with the swaps that their validators announce (SW5). A false claim can only lengthen a wait, within the limit of the extension.

**Cost.** One more evaluation of the quorum rule in a round that cannot reach a quorum.

**Test.** `test_bug_893_*` in `testing/simulator/tests/extended_faults.rs`, seen to fail.
