# Bug 922: with a listed node down, `pay` refuses an edit that names an account whose last entry is pruned

A model tester found it. An added row exited with 3, "cannot read the statement", also under rule version 3.

**Cause and fix.** Those of [bug 903](903-pay-fails-on-pruned-upgraded-chain.md): the search for unrecorded rows proves a past entry count. That search stays under rule version 3, because it is a second guard against an earlier release.

**Test.** `test_bug_922_*`, in the file of bug 903. Without the fix, `pay` exited with 3.

**Cost.** None beyond bug 903.
