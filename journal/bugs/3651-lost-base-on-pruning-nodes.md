# Bug 3651: after a lost base, pruning nodes report the genesis as their head

A model tester found it. **It is partly open.**

**How it showed** (measured, 3 of 3 runs). The nodes stored blocks 193 to 276, but `restart propose` wrote a manifest that continued block 0. Only `restart apply` refused it, and the chain stayed halted.

**Cause.** The adoption moves every checkpoint above the fork to `discarded/`. The node then opened the genesis, and reported that ledger while it waited for the base.

**Fix.** A waiting node reports its ledger only if that has reached the last stored block. The emptied holder does report the genesis, so `restart propose` also refuses if that is the only head, a manifest is pending, and a listed node gave no head.

**Open.** The chain stays halted. Either blocks are set aside only once a peer has shown the base, or a manifest may take `discarded/N/` as its base. Neither was tried.

**Test.** `testing/system/recovery/test_lost_base_on_pruning_nodes.py`, with an expected failure for the halt.
