# Bug 1040: `audit` passes below the damaged last packs of the shorter branch

A model tester found it. It is a remaining case of [bug 1023](1023-audit-passes-below-missing-segment.md), and shows with and without that fix.

**How it showed.** A store had the abandoned branch up to height 1024, and the kept one up to 448. With the kept pack of segment 385 overwritten,
`audit` passed heights 1 to 384 and exited with 0 (3 of 3 stores). Without a second branch it exited with 1. `--to-height` detects the damage.

**Cause** (by reading). `find_branch` returns `None` both for a damaged pack and for another branch's block.

**Fix.** The search for the anchor of [bug 1039](1039-audit-passes-abandoned-branch-with-pruned-nodes.md) fails at a segment that lacks the nodes' block and has a damaged pack.
A deleted last pack still looks like one that is not uploaded yet, as in a store with one branch. `--to-height` detects it.

**Cost** (counted). One more listing of each skipped segment, and one more read of its packs if it has several. A damaged pack of the abandoned branch there fails the audit too.

**Test.** `testing/system/audit/test_audit_of_damaged_branch.py` (extended) failed without the fix.
