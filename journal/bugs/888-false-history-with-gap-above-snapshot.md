# Bug 888: a false history survives a state sync if its newest block is above the state

A model tester found it beside the fix of bug 877. The node had lost its checkpoints, and its blocks around the true height.

**Cause.** A newest block above the state was left to the replay, which ends at a gap. The blocks below the gap were then never confirmed.

**Fix.** The newest stored block up to the state's height is confirmed.

**Test.** The extended `test_bug_888_*` in the file of bug 877. It fails on 07e1704.

**Cost.** As for bug 801.
