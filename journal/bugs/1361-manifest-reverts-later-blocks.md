# Bug 1361: a manifest with a longer discarded head reverted blocks from after its proposal

Found by a model tester. `covers_head` compared only heights.

**First fix,** 0024fc50. A node also refused if it stored a named head below its own. Heights still decided if it had pruned that header, or if its branch had no named head.

**Fix.** The manifest lists the blocks that existed at its proposal, and a node adopts it without a proof only if its head is one of them (F8). Both height rules are deleted.
A stopped node's head now includes its newest checkpoint, because a state sync stores no block. The [journal](../restart-manifest.md#later-failures) has the options.

**Test.** `test_manifest_reverts_no_payment_*` and `test_node_*_reverts_no_later_payment` in `testing/system/recovery/test_recovery_procedure.py`.
