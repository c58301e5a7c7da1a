# Bug 876: A joiner with a wrong clock, or without a working executor, counts as ready, and its addition halts the chain

A model tester found it on d5fc9e3, beside bugs 606 and 808.

**How it showed.** One validator is down, and every quorum needs the joiner. Its clock is 60 s ahead, or its executor's program fails. `membership submit` exited with 0, and the chain halted (2 of 2 runs each).

**Cause.** For an observer, `can_vote` checked only the signing record. `ClockCheck` sampled only proposals, which an observer lacks, and `watch_programs` skipped a node without an implementation.

**Fix.** An observer samples the time of each newest block, and denies `can_vote` if its clock is off by more than `clock_tolerance_ms`. It checks its programs, and announces the unusable ones in its `Status`. `check_readiness` omits a node that cannot start the implementation which the change assigns to it.

**Options.** C8's narrower limits would count an observer's delay in fetching a block as a clock error. Denying `can_vote` for any unusable program would refuse a joiner that has installed only its own.

**Test.** `test_bug_876_addition_of_a_joiner_that_cannot_vote_halts_no_chain` fails without the fix for a fast clock, a slow clock and a failing program. Its fourth case shows that another implementation's program does not matter.

**Cost.** One more byte in `Status`. An observer starts each executor program once, and a failing one again with backoff. The clock check needs four blocks after the catch-up, and a node counts as ready until then.
