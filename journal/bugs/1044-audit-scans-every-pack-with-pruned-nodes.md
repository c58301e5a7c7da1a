# Bug 1044: with pruned nodes, `audit` reads every requested segment before it starts

Found by a model tester. It is a regression from the fix of [bug 1039](1039-audit-passes-abandoned-branch-with-pruned-nodes.md). No result is wrong.

**How it showed.** An audit of 1,920 heights with `--jobs=8` and 100 ms per store request took 8.7 to 9.0 s instead of 2.3 to 2.5 s (measured by the tester).
Runs that were killed after 5 s wrote no progress file. Extrapolated to a year of 1 s blocks at 20 ms per request, each run starts 5.5 hours later.

**Cause.** If the listed nodes have pruned the requested heights, `find_undecided_height` calls `has_conflict` for every segment, on one thread, before the progress file is opened.

**Fix.** The scan is deleted. Each range job compares the packs of a segment after it has audited that segment, and only above the anchor.

**Cost** (counted). No request for a segment with one pack.

**Test.** `test_pruned_nodes_cause_no_scan_of_all_packs` (extended). Without the fix, the audit opened a pack twice with a pruned node, and once with a full one.
