# Bug 3344: a longer discarded branch hides damage in the store

A model tester found it. It is what remained of bug 1580.

**How it showed** (measured). With one damaged pack of the kept branch, `node restore` and `restart propose` exited with 0, and the chain resumed without a payment whose pack was intact.

**Cause.** `find_later_blocks` looked at the next height and at the store's last one. If the last one had only discarded blocks, it concluded that no later block exists.

**Fix.** In that case it reads every segment down to the node's head. A kept block or a damaged pack there counts as a later block.

**Cost.** While a discarded branch is longer than the chain, a starting node reads that branch's packs above its head. It votes after at most 30 s of that, unless it was restored.

**Test.** `testing/system/recovery/test_damage_below_discarded_branch.py`, which failed before the fix.
