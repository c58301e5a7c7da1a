# Bug 965: `audit` selects the abandoned branch if the listed nodes prune

A model tester found it in the fix of bug 929.

**How it showed.** The audit of a store with a longer abandoned branch failed, although the listed nodes held the kept branch's last archived block.

**Cause.** The binary search asked for a pruned header, and took that failure for an outage of the nodes.

**Fix.** If the nodes answer but lack a header, the search continues above it. No other option was tried.

**Cost.** At most one timeout of 10 s for each such step (counted).

**Test.** `testing/system/audit/test_audit_branch_selection_with_pruning_nodes.py`.
