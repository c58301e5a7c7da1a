# Bug 1160: a running client changes its branch between two surveys

**Fixed** under rule version 4 by the [accumulator](../accumulator.md). Every answer that replaces the head carries a proof of descent. The test is `testing/system/recovery/test_client_ancestry.py`. The rest of this file describes the earlier state.

Found by a model tester.

**How it showed.** The only listed URL moved to the higher branch of a fork between two surveys. The client answered from both branches, and no later survey reported a conflict.

**Cause.** A survey compared only the head at its start, which a call had already replaced with one of the other branch.

**Fix.** Both libraries keep the highest header of the last successful survey in memory, and the next survey compares it too (K3).

**Cost** (counted). One request per survey of a client whose calls have advanced the head.

**Tests.** `test_bug_1160_*` in `testing/regressions`. The case of a process that exits is expected to fail.

## Open

Calls answer from the other branch until the next survey. If the process exits before it, no later one detects the fork.
Storing that header as uncompared would fix the latter. It was not tried: it adds a synced file to most commands, and there was no time left to test that.
