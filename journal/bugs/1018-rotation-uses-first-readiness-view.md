# Bug 1018: `membership rotate` omits its warning if a node without peers answers first

A model found it by running the Python tests on 2 cores.

**How it showed.** `test_bug_703_rotation_names_the_pause_*` failed once: the rotation of a needed validator printed no warning. It passed 32 further runs.

**Cause** (read in the code, and shown with a proxy). The command used the first answer. A node that has just started sees no quorum, so no rotation seems to end one.

**Fix.** It uses the longest list of ready nodes among the listed nodes, and stops at a complete one.

**Test.** `test_bug_1018_*` in `testing/regressions` failed without the fix.

**Cost** (counted). With a validator down and a silent listed node, the command waits 5 s.
