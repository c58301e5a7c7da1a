# Bug 3023: with an empty burst pool, one lane of full batches takes 7/8 of each block

A model tester found it on c2c08686: beside one account's bulks, the ordinary transfers of three other lanes waited 27 s, and the delay grew.

**Cause.** A cut took one batch from each lane in turn, whatever its size.

**Fix.** [Cuts that count transactions](../overload.md) (C29, in 38d78ad4) had ended it. In one run of the ported script, the ordinary transfers' median delay was 0.7 to 0.8 s in all 90 blocks (measured).
Admission held the bulks to 9,000 to 16,000 per block in that run, so only the test fills the block.

**Test.** `test_bug_3023_lanes_of_small_batches_keep_their_load_in_a_block_of_one_refill`.

**Cost.** None.
