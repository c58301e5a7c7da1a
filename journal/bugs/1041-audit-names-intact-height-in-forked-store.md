# Bug 1041: `audit` names an intact height if a store with two branches has a damaged pack

A model tester found it. It shows with and without the fix of bug 1023.

**How it showed.** A store had the abandoned branch up to height 1024, and the kept one up to 1152. With the kept pack of segment 961 overwritten,
`audit` exited with 1, but named an intact height and a wrong reason, such as "FAILED at height 129: time_ms ... does not exceed the parent's" (3 of 3 stores).
Without the abandoned packs it named 961.
In one further run, it failed in the same way for a shorter, complete kept branch, whose last segment lacked only the abandoned pack.

**Cause** (by reading). `select_branch` discards the nodes' branch if its last height has no conflict. The audit then mixes the packs of both branches,
and `audit_longest_branch` returns that first error when its trace fails.

**Fix.** The second attempt traces the ancestors of the anchor of [bug 1039](1039-audit-passes-abandoned-branch-with-pruned-nodes.md), and names the first one that is missing.
A child with another parent also counts as a second history, so one missing pack does not hide the fork.

**Cost** (counted). One more segment is listed and read at the anchor.

**Test.** `testing/system/audit/test_audit_of_damaged_branch.py` (extended) failed without the fix. It does not cover the shorter branch.
