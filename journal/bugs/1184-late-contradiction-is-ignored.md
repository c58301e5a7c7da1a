# Bug 1184: a contradiction by a node that was unreachable at first is ignored

**Fixed** under rule version 4 by the [accumulator](../accumulator.md). The client records that a node has answered, which replaces the separate status request. The test is `testing/system/recovery/test_contradiction_in_halt.py`. The rest of this file describes the earlier state.

A model tester found it in fa828f25. It is a remaining case of bug 1181, and b331af0d has it too.

**How it shows** (measured, 2 of 2 runs). In a halt, `verify` and `audit` get a trusted header of an abandoned branch. One listed node is stopped.
The other is unreachable for the first second, then serves another block at that height, and stops. Both commands exit with 0.

**Cause** (by reading). `has_status_answer` sends one request to each node, which fails during the outage. The client's retry gets the contradiction,
but the stopped node turns that error into a timeout, so the commands count as offline.
Also by reading, a node that contradicts the header and prunes that height before the second attempt leads to the pass for pruned heights.

**Attempts.** The fixes of bugs 1121, 1150 and 1181 each narrowed the offline confirmation, and none closed it.
The client could record that any node has answered, which would replace the separate status request. That was not tried.

**Test.** The case `late` of `test_bug_1184_*` (extended) is expected to fail.
