# Bug 302

Found in 04284e4 by a model tester. A joiner on a chain older than a day never fetched the batches of the blocks that it backfilled.

**Cause.** A manifest needed its parent's manifest, and the gap below never closed.

**Fix.** Each lane's parent sequence comes from its previous cut in the stored blocks. If a gap hides it, validators with a third of the stake must agree on it. The scenario test of bug 306 then found blocks that only 31% of the stake held, so the uploader also searches the archived blocks. Options considered, not built: `transaction_count` cannot tell which lane lacks a batch, and a certified `Progress` is stored by no released node.

**Cost.** A new sync request. A node that reaches under a third of the stake with that block lacks the batches of each lane's first block above a gap that its archive does not cover. Backfilled manifests omit `lane_sequences`, so 04284e4 must not backfill in this directory again. Speed was not measured.

**Test.** `test_bug_302_*`. The restore scenario of bug 306 failed on 04284e4, also for the transactions of backfilled blocks, and without the search of archived blocks. The tests of this name were not run without the fix.
