# 3460: a starting node verified its peers' batches, and then dropped them

**Found by** model review of CPU samples from 16 machines, on which every node was killed at 60,000 transfers/s.

**How it showed.** The slowest machine, whose host took 60% of its time, opened its ledger from 3.2 to 15.7 s. The others had resumed at 5.4 s. From then on its verification threads
took 10.3 CPU seconds, more than its replay. Two slow machines of 320 had the same profile.

**Cause.** `Ingress` queued every bulk message for verification. Without a replica, the replica thread drops the result.

**Fix.** While no replica runs, a node still relays a batch whose header is valid, and queues nothing. That also holds for a node with an empty disk during its download.

**Test.** `test_bug_3460_node_without_a_replica_queues_no_batch_for_verification`.

**Cost.** Until its replica runs, a node does not penalize the owner of a batch with an invalid transaction.
