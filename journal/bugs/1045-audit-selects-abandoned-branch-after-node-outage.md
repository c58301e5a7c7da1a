# Bug 1045: `audit` selects the abandoned branch if the listed nodes are down when it starts

Found by a model tester. It is a remaining case of bugs 1038 and 1039. Open: no fix was tried.

**How it showed.** The store had a longer, abandoned branch, and the only listed node was down for the audit's first 12 s.
With a full node, `audit` recorded a `CONFLICT`, and `transfer` with that client state exited with 1. With a pruned node, it passed the abandoned branch.

**Cause.** `find_network_branch` returns `Ok(None)` if `get_latest_header` fails, so `find_undecided_height` is skipped. `confirm_tip` asks the nodes again after the re-execution.

**Options.** If nodes are listed, treat that error like one of `get_header`. That extends the scan of [bug 1044](1044-audit-scans-every-pack-with-pruned-nodes.md) to audits with unreachable nodes.

**Test.** `test_bug_1045_initial_outage_does_not_select_the_abandoned_branch` (extended) is an expected failure. Both cases failed in their one run.
