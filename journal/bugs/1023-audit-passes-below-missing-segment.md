# Bug 1023: `audit` passes below a missing segment of a store with two branches

A model tester found it. It is a remaining case of [bug 997](997-audit-selects-abandoned-branch-of-late-store.md).

**How it showed.** A store had the abandoned branch up to at least height 512, and the kept one up to 448. Intact, it passed heights 1 to 448.
Without the segment that starts at 193, `audit` printed "The audit passed: heights 1 to 192" and exited with 0, not 1.
Without segment 321 it passed 1 to 320. Without segment 257 it failed, but did not name a height of that segment.

**Cause.** The binary search in `select_branch` took a height without the listed nodes' block for the end of the kept branch.
It continued below the gap, and the audit ended there.

**Fix.** A linear search replaces it. It descends from the last segment that both the store and the nodes have reached, and ends at the first block
of the nodes, or at the first header that they do not serve. That deletes the special cases of bugs 965 and 997. A gap fails the audit, which names its highest block.

**Options.** Probing the next present segment keeps the search logarithmic. It was rejected without a trial: if only the kept branch's pack is missing or damaged,
the segment is present, and looks like one above the end of that branch.

**Cost** (counted). One header read, one listing and the reads of its packs for each segment above the kept branch's last archived one, up to the nodes' height,
instead of a logarithmic number. If the store has no block of the nodes, that is every segment that they have not pruned. An intact store with one branch still takes one step.
An audit with listed nodes looks up the store's last height once more.

**Limits.** The loss of the kept branch's last segment looks like a shorter archive. `--to-height` detects it.

**Test.** `testing/system/audit/test_audit_with_missing_segment.py`: a missing segment, a missing pack and a damaged pack, each at three heights.
