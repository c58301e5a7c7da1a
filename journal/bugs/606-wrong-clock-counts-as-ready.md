# Bug 606: A validator with a wrong clock counts as ready

Found by an independent model tester.

**How it showed.** With its clock 60 s ahead, a validator prevoted no block but was ready. A removal that needed its votes was accepted, and halted the chain.

**Cause.** The claim that a validator can vote ignored C8, and that claim overrides its missing prevotes.

**Fix.** For each fresh finalized block, the node keeps the range of wall clock offsets with which C8 would have accepted it. If the present offset is in under a third of the last 4 to 10, the validator has a `problem`, is not ready, and tells its peers. A corrected clock shows at once, also in a halt.

**Options.** A count of refused blocks would stay set after a correction in a halt, because no new block clears it. Requiring that all 10 fail missed a slow clock in one test run, probably because it accepts its own proposals, which have the lowest possible time.

**Test.** `test_bug_606_validator_with_a_wrong_clock_is_not_ready` fails on 04284e4.

**Cost.** A validator that gets most proposals too late is reported in the same way. No vote depends on the check.
