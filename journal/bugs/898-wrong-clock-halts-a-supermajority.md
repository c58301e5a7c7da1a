# Bug 898 (open): one wrong clock halts the chain although over 2/3 of the stake accept the block

A model tester found it.

**How it shows.** With the 7% validator down and the clock of the 11% validator 60 s off, no block came in 150 s. 82% of the stake prevoted one result, and only Q2 failed.

**Cause.** C8 waives the local clock only for a whole prevote quorum, which needs this validator's own vote.

**Reverted fix.** 93f0e894 also waived it once over 2/3 of the stake had prevoted the block. That caused [bug 1072](1072-two-wrong-clocks-move-chain-time.md), which is worse.

**Why it stays open.** The needed validator receives the same messages, and measures the same offset, whether its own clock is wrong (this bug) or those of the 82% are (bug 1072).
No rule can vote in the first case and refuse in the second. The halt ends when the clock is corrected or the absent validator returns.

**Test.** `test_bug_898_*` in `testing/simulator/tests/scripted_faults.rs`, which is expected to fail.
