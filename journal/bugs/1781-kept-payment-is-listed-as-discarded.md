# Bug 1781: `restart propose` lists a kept payment as discarded

A model tester found it by following the recovery guide on a network with `retain_heights`.

**How it showed** (measured). The kept branch's only holder had pruned the height of the fork. A payment from before the fork then had `"is_discarded": true` in the payments file, without a warning, in 2 of 2 runs.
Without the pruning it was not listed. The payment stays in the kept state, and a lookup of it is unknown there. A member that reconciles by the list would pay it twice.

**Cause.** Without a known common ancestor, the command listed every block from height 1 as being on one branch only.

| Option | Verdict |
|---|---|
| Omit the receipts below the proved difference | Rejected. Those above the real fork are discarded, and members must hear of them |
| **List them with `"is_discarded": null`, and say so** | Chosen |
| Locate the fork by the base's accumulator | Not built. It would decide every receipt, but needs proofs from a forked node |

**Test.** `testing/system/recovery/test_proposal_after_pruning.py`.
