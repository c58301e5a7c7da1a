# Bug 807: `swap --program` accepts a program that lacks the chain's rule version

A model tester found it on 04284e4.

**How it showed.** The 62% operator returned to the flat executor of 63c837c. `executor check`, `node check` and `swap` exited with 0, and no further block was finalized.

**Cause.** A process falls back to an earlier protocol version, and the checks tested only its start and its name.

**Fix.** `check_program` also compares the rule version: with the chain's for a swap, and with that of the genesis in `node check`. `executor check` knows no chain, so it still passes such a program, and says which versions it skipped.

**Test.** `test_bug_807_swap_refuses_a_program_of_older_rules`, an extended test, fails on 04284e4.

**Cost.** None.
