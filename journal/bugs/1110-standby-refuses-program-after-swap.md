# Bug 1110: after a swap, a standby refuses the patched program of the implementation that it will run

**Found by** a model tester of the fix of bug 1092.

**Symptom.** After a swap from `flat` to `tree`, `swap --program` of a patched `tree` at the standby exits with "the program implements tree, expected flat". The dispute and its halt return after a failover (4 of 4 runs).

**Cause** (by reading). A standby reads no blocks, so its implementation is obsolete. `swap_through_sockets` treats a program of any other implementation as a new swap.

**Fix.** At a standby, `--program` without `--to` or `--declaration` replaces the program of the implementation that the program names, without a declaration or a quorum check. The command prints that name.

**Cost** (counted). The command starts the program once to read its name. A standby no longer refuses a program of an implementation that its validator does not run.

**Test.** `test_bug_1110_standby_accepts_the_program_of_the_swapped_implementation`.
