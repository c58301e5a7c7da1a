# Bug 1038: A header timeout makes `audit` select the abandoned branch

A model tester found it in the fix of [bug 1023](1023-audit-passes-below-missing-segment.md).

**How it showed.** A store had a longer, abandoned branch, and every request for one header failed. `audit` recorded a conflict, so `transfer` with the same client state refused to send.

**Cause.** The search for the listed nodes' branch took a failed header read for an absence of nodes, so the audit followed the longer branch.

**Fix, options and cost.** Those of [bug 1039](1039-audit-passes-abandoned-branch-with-pruned-nodes.md). The audit fails with the error of that read, before it uses the client state.

**Test.** `test_header_timeout_records_no_conflict`, for the first, a middle and the last header of the search.
