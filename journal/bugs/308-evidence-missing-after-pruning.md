# Bug 308

Found in 04284e4 by a model tester. A replaced node listed no evidence, with status 200, once its peers had pruned the block.

**Cause.** Evidence was fetched only as a whole block, and the route ignored what was missing.

**Fix.** Peers serve evidence by height. It must prove exactly the offences that the transition records. The route answers `history_unavailable` while evidence or a transition is missing.

**Cost.** A new sync request. A peer can supply another valid proof of the same offence. Speed was not measured.

**Test.** `test_bug_308_*`. The one in `testing/system/sync/test_evidence_after_disk_replacement.py` failed on 04284e4.
