# Bug 408: repaired checkpoint damage halts finality

A model tester found it on 04284e4. Sectors that were damaged one after another made the node refuse a correct result in every later round.

**Cause.** Both attempts of the node's check read the checkpoint without checksums, so new damage during the second one became a verdict on the executor.

**Fix.** The second attempt verifies and repairs each leaf as it copies it, so damage cannot cause its refusal. A read is repaired up to eight times instead of once. Repeating while a repair counter advances was rejected, because a concurrent repair races with the counter.

**Test.** `testing/system/storage/test_checkpoint_damage_under_load.py`, which depends on timing. The original case failed again with the programs of 04284e4.

**Cost.** Only a refused result is read with checksums, as before.
