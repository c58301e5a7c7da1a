# Bug 876: A joiner with a wrong clock, or without a working executor, counts as ready, and its addition halts the chain

**Open.** A model tester found it on d5fc9e3, beside bugs 606 and 808.

**How it showed.** One validator is down, and every quorum needs the joiner. Its clock is 60 s ahead, or its executor's program fails. `membership submit` exits with 0, and the chain halts (2 of 2 runs each). With the wrong clock, the joiner stays ready and reports no problem.

**Cause.** For an observer, `can_vote` (crates/replica/src/availability.rs) checks only the signing record. `ClockCheck` samples only proposals, which an observer lacks, and `watch_programs` skips a node without an implementation.

**Suggested fix.** Let an observer compare its clock with the blocks at the tip, and announce its unusable programs. Refuse an addition whose needed validator fails either check.

**Test.** `testing/regressions/test_bug_876_joiner_that_cannot_vote_halts_chain.py`, an expected failure.
