# Bug 889: a joiner whose clock is up to 10 s off counts as ready

A model tester found it in the fix of bug 876. Two cases of bug 883 belong to it.

| How it showed | Cause | Fix |
|---|---|---|
| `submit` added a needed joiner whose clock was 6 s behind, and the chain finalized 10 blocks in 60 s instead of 120 | An observer accepted `clock_tolerance_ms` in both directions | It applies a validator's limits, with one more base timeout for the block's way to it |
| A joiner that had just started was accepted with any offset | No samples counted as a correct clock | It needs two accepted samples |
| A validator whose clock was 1.7 s behind stayed ready, and 6 blocks came in 12 s instead of 40 | A sample allowed a wait until the prevote deadline, which grows with the timeout | The wait is at most a block interval, or a base timeout if that is longer |
| After a needed validator's clock became 8 to 9 s off, the first block took 63 to 75 s | Its timeout had to reach a third of the offset, by 0.25 s per failed round | It takes that value after one round, if a third of the stake has accepted the block's time (C15) |

**Options.** None of these was built. Raising the timeout after any refused time would let one proposer raise everyone's, and so backdate its next block.
A limit of 0.25 s on the wait would take nodes out of their load balancers for an offset that slows no block. Starting the others' extension at its
limit would shorten the first block further, but one silent validator would then cost 10 s per round.

**Figures** (simulated: 24 validators, one-second blocks, 4 schedules, an offset of 8.5 s).

| The needed clock is | First block, before | First block, after | Blocks in 90 s, before | Blocks in 90 s, after |
|---|---|---|--:|--:|
| Behind | 40 to 60 s | 20 to 30 s | 5 to 6 | 9 |
| Ahead | 40 to 60 s | under 11 s | 7 | 49 to 84 |

**Tests.** `test_bug_889_*` in `testing/regressions`, `testing/simulator/tests/scripted_faults.rs` and `crates/protocol/replica/src/clock_check.rs`.

**Cost.** A joiner is ready two blocks later, and not while most blocks reach it over 2 s after their time.

## Validators that have just started

A restarted validator with a wrong clock counted as ready for four blocks, because no samples counted as a correct clock. `Status` now has `is_clock_confirmed`,
which the admission of changes requires. Denying `can_vote` was rejected: a chain that starts or is halted has no samples, and its report would blame everyone.
With only that flag, a 32% validator whose clock was 60 s behind was still ready at height 3. Its own blocks with the lowest time are now no samples.

**Cost** (counted). One byte in `Status`, and one more broadcast per start. A change that needs a validator which restarted in a halt is refused until finality resumes.
A refusal takes 4 s instead of 2 s.
