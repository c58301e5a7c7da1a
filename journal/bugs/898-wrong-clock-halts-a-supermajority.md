# Bug 898: one wrong clock halts the chain although over 2/3 of the stake accept the block

A model tester found it, and suggested the fix.

**How it showed.** With the 7% validator down and the clock of the 11% validator 60 s off, no block came in 150 s. 82% of the stake prevoted one result, and only Q2 failed.

**Cause.** C8 waived the local clock only for a whole prevote quorum, which needed this validator's own vote.

**Fix.** It also waives it once over 2/3 of the stake have prevoted values of that block in this round. `failed` prevotes do not count, because they check no time.
No prevote of the first such supermajority used the waiver, so over a third of the stake is honest and has checked the time, as for a quorum before. No lock or result depends on C8.

**Options.** A third of the stake would include one honest validator, but then a single wrong honest clock and the Byzantine stake could set the chain's time.

**Tests.** `test_bug_898_*` in `testing/simulator/tests/scripted_faults.rs` and `crates/consensus`. The simulator's check of C8 has the same waiver.

**Cost.** None measured. Such a validator still reports its clock and does not count as ready, so the margin and the checks of changes understate what it can do.
Wrong clocks and absent validators that hold a third of the stake together still slow or halt the chain.
