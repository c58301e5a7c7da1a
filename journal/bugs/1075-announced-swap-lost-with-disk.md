# Bug 1075: a disk loss reverts a confirmed swap that running peers had received

**Fixed** by [a replacement of the mechanism](../executor-programs-and-health.md). A validator sends its signed declaration to its peers, which store it (SW4). `testing/system/governance/test_executor_health.py` has the scenario.
The rest of this page describes c2c08686.

A model tester found it, in a [check of the fault model](../reviews/fault-model-arguments.md).

**How it shows** (measured, 3 of 3 runs). In a halt in which no round ends, a swap exits with 0, and two peers list it. After its disk is replaced, the validator runs its former implementation.
A swap that a peer saw in a vote is lost too if that peer restarts (1 run). `status` shows the implementation, and the operator can repeat the swap.

**Cause.** A relay forwards the signed declaration and drops it. `Status` announces only an unsigned copy (SW5), and a node stores only its own declaration.

**Possible fix** (not tried). The validator sends the signed declaration on each connection, once its signer has stored it. Each peer stores the latest one per validator, and returns it as in SW4.
That needs a stored declaration that is not pending (SW3), and rules for its replacement and expiry.

**Test.** `testing/regressions/test_bug_1075_*`, which is expected to fail.
