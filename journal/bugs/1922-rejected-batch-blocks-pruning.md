# Bug 1922: a rejected batch of an idle lane blocks the pruning of batches

**Open,** and reproduced. No payment is affected, and it takes a faulty signature verifier.

**Cause.** After a change of verifiers, the replica forgets each stored batch that fails, and the log keeps it (SV4). The expiry of C31 drops only batches that the replica holds.
So the log counts that batch as unfinalized until its lane finalizes another of that sequence number, and retention deletes no batch segment from that one on.

**Workaround.** Submit one transfer to the validator that owns the lane.

**Proposed fix.** The replica keeps the hashes of the rejected batches with its expiry mark, and drops those that it has not admitted again. A wrong drop would delete a finalized batch, so this needs its own simulator check.

**Test.** `test_rejected_batch_of_an_idle_lane_is_pruned_after_its_expiry` in `testing/system/payments/test_faulty_verifier.py`, an extended one. It also checks the workaround.
