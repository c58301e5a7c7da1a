# Bug 960: the revert of a swap reads a node that lacks the swap

A model tester found it in the fix of [bug 703](703-swap-lowers-halt-margin.md).

**How it showed.** With 150 ms between nodes, two simultaneous swaps detected their conflict. Both reverts failed with "already runs", and the chain stayed halted.

**Cause.** Any listed node confirms a swap, but the revert took the implementation and the sequence from the first, which had not received it yet.

**Fix.** The revert adds the declarations that the command has sent to that node's report.

**Test.** `testing/system/governance/test_swap_revert_with_stale_node.py`.

**Cost** (counted). No additional request.
