# Bug 995: an observer on the abandoned branch blocks every state sync

A model tester found it on 50419b25, in the fix of bug 963.

**How it showed.** A validator with a replaced disk stayed at height 0 while that observer was connected, and called the correct validators' offers false. The chain halted.

**Cause.** To learn whether a peer is a validator, the state sync added that peer's transitions to its one trusted chain. An abandoned transition then refuted the kept branch.
The test showed a second cause: if the observer had the next block, the state sync ended in favour of block sync, which does not ask it.

**Fix** (F7). Each peer's transitions are verified separately ([bug 994](994-fork-procedure-loses-ledger-after-rotation.md)), so the exception for offers that need transitions is gone. The probe for the next block skips such observers.

**Test.** `test_bug_995_*` in `testing/regressions` failed without the fix. The tester's script passes.

**Cost** (counted). A state sync from rotated validators can start one retry, 5 s, later.
