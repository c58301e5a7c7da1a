# Bug 1149: one stopped listed node fails `audit` of a height that the others have pruned

Found by a model tester. It was a regression of the fix of [bug 1121](1121-audit-passes-abandoned-branch-in-halt.md).

**How it showed.** Two listed nodes had pruned the height, and the third was stopped. `audit` and `verify` exited with 1 after a timeout.

**Cause.** A height counts as pruned only if every listed node reports that. Otherwise its request times out, which ended the anchor search and the confirmation.

**Fix.** After such an error, the search continues at the highest block that the source and the nodes can share. If the last audited block is not confirmed,
the audit searches again from the source's end, and confirms that later block instead, provided that parent hashes link the two.

**`verify` still refuses.** A receipt has no hash link to a later block, and the stopped node may be the only one that can refute it. The message names that node, and says to start or omit it.
So does `audit` of a source without a later block that the nodes serve, even with `--trusted-header`.

**Options** (by reading). Counting a height as pruned if every answering node reports that would extend [bug 1141](1141-verify-passes-pruned-abandoned-receipt.md) to an outage of the only node with the history.

Confirming the anchor of the first search failed the test: the nodes had pruned it during the timeouts.

**Cost** (counted). Such an audit waits for several timeouts of 10 s, and follows the parent hashes from the source's end. An audit whose confirmation fails can make one more search.

**Test.** `testing/system/audit/test_verification_with_stopped_node.py`. The case of an abandoned branch is in the file of bug 1140.
