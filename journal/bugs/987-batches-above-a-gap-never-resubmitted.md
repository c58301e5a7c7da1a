# Bug 987: accepted transactions above a gap in an idle lane get no result

The simulator found it, with seed 300158249 on 50419b25.

**How it showed** (simulated). After a failback, a validator sealed batches 12 and 13 on its standby's branch, and then found its copies of batches 6 to 11 damaged.
No peer supplied them. The transactions of the intact batches 12 and 13 had no result 70 s later, while the chain finalized blocks.

**Cause.** The owner resubmits such batches when a block orphans them (bug 902). That needs a new batch on the finalized tip, and an owner without intake for its own lane seals none.

**Fix** (C30). If for 10 s no held batch of the own lane links to its finalized tip, the owner takes their transactions as intake, once. This also covers a gap that it finds at a start.

**Test.** `test_bug_987_owner_resubmits_the_batches_above_a_gap_that_no_peer_fills` in `crates/protocol/replica/tests/protocol/lost_backlogs.rs`. It failed without the fix.

**Cost** (counted). Those transactions are sent once more if the gap is filled later, or when a block orphans the batches. The replay window skips the duplicates.
