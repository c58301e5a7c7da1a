# Bug 1022: a damaged node follows a history that lacks its `trusted_header`

A model tester found it. It is a regression of 23a96270, the fix of [bug 1000](1000-damaged-node-waits-for-own-header.md), which was never released.

**How it showed.** An observer stored its new `trusted_header`, and lost its checkpoints. All validators were restored to 12 blocks below that header.
The observer connected, and a partition interrupted its state sync. The validators finalized other blocks and pruned. The observer then installed their state and followed them (2 of 2 runs). A wrong answer was not measured.

**Cause** (by reading). `TrustedPeers` listed a peer permanently once its tip was an ancestor of the header. `contains_header` then found the header in the old block log, which no hash linked to the synced state.

**Fix.** 23a96270 is reverted. The other option was to take no state above the trusted height from a peer that has not supplied the header. No time was left to test that.

**Cost.** The halts of bug 1000, and that of bug 931 with different trusted headers, were open again until the second fix of [bug 1000](1000-damaged-node-waits-for-own-header.md).

**Test.** `testing/system/sync/test_state_source_below_trusted_header.py`. It failed in 2 of 2 runs before the revert, and passed in 2 of 2 after it (measured).
The tester's version also asserted that the first state sync starts, which holds only with 23a96270. That assertion was removed.
