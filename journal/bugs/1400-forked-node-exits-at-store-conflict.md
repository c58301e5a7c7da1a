# Bug 1400: a `forked` node exited during the recovery procedure if its archive store had the other branch

**How it showed.** `test_store_audit_passes_the_kept_branch` timed out after 120 s. Bug 1380 was the first guess, and was wrong: the same timeout recurred after its fix.
The log showed that validator 3 had exited 3 s after its start, 0.4 s before the first node adopted the manifest. The test passed whenever the procedure took under 3 s.
An operator is always slower, and could not have kept that node's branch, because the base must be the head of a running node.

**Cause.** A conflict in the store (AR18) always ended the process, although a conflict with a peer does not once `fork.json` exists.

**Fix.** Both use one check, and a `forked` node stays up.

**Test.** `test_forked_node_whose_store_has_the_other_branch_*` in `testing/system/recovery/test_restart_after_fork.py`.
