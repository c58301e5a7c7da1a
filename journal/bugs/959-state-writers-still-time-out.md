# Bug 959: with the backoff of bug 949, ten processes on a slow disk can still all time out

A model tester found it, with six new transitions and 150 ms for each sync. In 6 of 29 trials nine or all ten failed.

**Cause.** A writer renamed each transition with its own directory sync, so the time in which another writer could interrupt it grew with their number. The backoff of [bug 949](949-state-writers-livelock.md) has a limit.

**Fix.** In both libraries the transitions share one sync, before the head's rename. The head is the commit record, so their order on the disk does not matter.

**Test.** `test_bug_959_*`, in the file of bug 949. It compares the times of the renames, and failed without the fix. The tester's case then passed 12 of 12 trials, in 4 to 12 s (measured on a loaded machine).

**Cost.** None.
