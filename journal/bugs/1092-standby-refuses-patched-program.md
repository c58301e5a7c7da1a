# Bug 1092: a standby with an obsolete swap refuses `swap --program`

A model tester found this regression from the fix of [bug 1032](1032-unconfirmed-swap-gives-false-already-runs.md).

**How it shows** (measured, 2 of 2 runs). A primary swaps in a halt, and then becomes the standby. It refuses the patched program, and calls the confirmed swap unconfirmed.
After the failback, its faulty program causes a dispute.

**Cause.** The command waited for a confirmation that a standby never gets, because it reads neither the signer's record nor new blocks.

**Fix.** At a standby, the command replaces the program, and warns that it does not revert the earlier swap.
A revert without a program is still refused there, and the message says that a standby cannot know the swap's state.

**Options** (by reasoning). Doing so at every node would report success while a primary that has lost its signer runs the other implementation.

**Test.** `testing/regressions/test_bug_1092_*`. It failed without the fix.

**Cost** (counted). One more field in the admin status.
