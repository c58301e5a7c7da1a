# Bug 1151: `audit` refuses a backup whose last height the nodes prune during the re-execution

Found by a model tester. It was a regression of the fix of [bug 1039](1039-audit-passes-abandoned-branch-with-pruned-nodes.md).

**How it showed.** The nodes served the backup's last block when the audit started. After a long re-execution it failed with "no hash chain links it to a block of the listed nodes".

**Cause.** For a data directory, the audit searched for its anchor only at the end.

**Fix.** It also searches at the start, as for an archive store.

**Cost** (counted). If no listed node answers, an audit of a data directory waits for one more timeout of 10 s.

**Test.** `testing/system/audit/test_pruning_during_audit.py`.
