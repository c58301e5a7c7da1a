# Bug 929: `audit` selects an abandoned branch that is not the shorter one

A model tester found it in the fixes of bugs 809 and 900.

**How it showed.** After a fork, audits of a shared store failed until the kept branch was the longer one. Some recorded a conflict, which failed later audits too.

**Cause.** The branch was traced from the store's last block. The listed nodes had no part in the choice.

**Fix.** The audit first finds the last archived segment that ends with the nodes' block. If the store has two blocks there, it audits the nodes' branch up to that height. If no node answers, and the longest branch lacks the trusted header's block, it audits up to that block. The last block is confirmed as before.

**Options.** Asking only after a failure was rejected: every range can pass on the abandoned branch, whose confirmation records the conflict.

**Cost.** Two header reads for each step of a binary search, usually one step, or one more timeout of 10 s if the listed nodes are down (counted). Without nodes, a trusted header at a height with two blocks costs one more read of the store above it.

**Limits.** Without a node or a trusted header above the fork, nothing identifies the kept branch, and the audit follows the longest. So it does while the store has no segment of the kept branch.

**Test.** `testing/system/audit/test_audit_branch_selection.py`.
