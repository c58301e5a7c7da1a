# Bug 1179: with a stopped listed node, a gap above the audited heights fails an intact audit

Found by a model tester. It is a remaining case of [bug 1149](1149-stopped-node-fails-audit-of-pruned-height.md).

**How it showed.** The running nodes had pruned height 150, and the store lacked the heights 513 to 576. `audit --to-height=150` with that trusted header exited with 1. A damaged last pack had the same effect.

**Cause.** `confirm_descendant` searched once from the source's end, and gave up at a gap or at any damaged pack. It also discarded every error, including a conflict.

**Fix.** It repeats the search below the gap, and a damaged pack fails it only up to the last audited height. A pass still needs parent hashes from a block that the nodes serve.
It returns errors of the source, and conclusive errors of the confirmation.

**Cost** (counted). One more search for each gap.

**Test.** `testing/system/audit/test_audit_below_gap_with_stopped_node.py`. It covers the gap, but not the damaged pack.
