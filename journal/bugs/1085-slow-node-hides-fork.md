# Bug 1085: one slow listed node hides a fork

Found by a model tester. It is a regression from the fix of bug 1051. With only a slow node, or a pause, 04284e4 has it too.

**How it showed.** A client with a stored head read from another branch through three fast nodes and one delayed by 0.8 s. It reported no conflict, in 12 of 12 runs (M74).

**Cause.** The slow node answers last, so it has the highest tip. The comparison of ancestors asked only that node, and treated an error or a timeout of 750 ms as a match.

**Fix.** In both languages the comparison is a hedged request with the call's timeout, and its failure fails the survey. Another node may answer only if it also has the highest tip's parent.
The next survey repeats the comparison. A survey that times out no longer stores a head that it has not compared, unless that head is a transition.

| Option, compared by reasoning | Result |
|---|---|
| Wait for the highest node alone | One stalling node fails every call (M81) |
| Accept any node's blocks | A node of the lower branch hides the fork |
| **Accept a node that has the highest tip's parent** | Chosen |

**Limits.** A height that the answering node had pruned was skipped, and the pending comparison was not stored. Bugs [1108](1108-one-pruned-node-hides-fork.md) and [1129](1129-failed-survey-hides-fork.md) fix both.

**Tests.** `testing/system/light_client/test_fork_detection_with_slow_node.py`.

**Cost** (counted). A hedged copy needs at most one more header. A call fails if no node serves the blocks.
