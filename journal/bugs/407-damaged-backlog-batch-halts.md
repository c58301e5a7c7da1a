# Bug 407: a damaged unfinalized batch halts finality

A model tester found it on 04284e4. After one flipped bit in a stored batch, a needed validator restarted its executors in a loop.

**Cause.** Storage dropped the batch, but the lanes still listed it as held, and the failed load counted as a failure of the executor.

**Fix.** A load for an execution or for a peer reports `BatchesLost`. The replica forgets the batch, fetches it again, and prevotes only after its sync (C30).

**Test.** `test_bug_407_*` in `crates/protocol/replica/tests/protocol/durable_prevotes.rs` and `testing/system/storage/test_repair_of_unfinalized_batch.py`. The network test failed with the programs of 04284e4.

**Cost.** If no other copy exists, the lane's later batches wait until its owner seals again.
