# Bug 1097: A gap above `--to-height` fails the audit of an intact range

A model tester found it. It is a regression of the fix of [bug 1039](1039-audit-passes-abandoned-branch-with-pruned-nodes.md).

**How it showed** (measured). The listed nodes had pruned heights 1 to 128, and the store had a later gap or damaged pack. The audit of those heights failed (3 of 3 runs).

**Cause.** The anchor was above the gap, and every missing ancestor was an error.

**Fix.** The search for an anchor is repeated below the missing block (AR10). Without one, the audit checks its heights for a second block, and passes with the warning, which names the gap.
It still fails if the store has another history at the missing block.

**Options** (by reading). Failing would also refuse an abandoned branch that a gap separates from the kept one, but 04284e4 passes an intact range. That case joins the open one of bug 1039.

**Cost** (counted). After a gap, one more search, and one more listing of each audited segment.

**Test.** `test_range_below_a_missing_block_passes` (extended).

**Narrowed.** The rule of [bug 1039](1039-audit-passes-abandoned-branch-with-pruned-nodes.md#the-last-case) refuses such a range, unless a trusted header below the gap proves it, or the audit is offline.
