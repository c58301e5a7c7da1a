# Bug 1045: `audit` selects the abandoned branch if the listed nodes are down when it starts

Found by a model tester. It is a remaining case of bugs 1038 and 1039.

**How it showed.** The store had a longer, abandoned branch, and the only listed node was down for the audit's first 12 s.
With a full node, `audit` recorded a `CONFLICT`, and `transfer` with that client state exited with 1. With a pruned node, it passed the abandoned branch.

**Cause.** `find_network_branch` returns `Ok(None)` if `get_latest_header` fails, so `find_undecided_height` is skipped. `confirm_tip` asks the nodes again after the re-execution.

**Fix.** The rule of [bug 1039](1039-audit-passes-abandoned-branch-with-pruned-nodes.md): without an anchor, two blocks at one height fail the audit. It looks for an anchor again before it uses the client state.

**Cost** (counted). An audit of a store waits once more, for up to 10 s, if the listed nodes stay down.

**Test.** `test_initial_outage_does_not_select_the_abandoned_branch` (extended). Both cases failed without the fix.
