# Bug 404: a slow executor never finishes a large block

A model tester found it on 04284e4. A needed executor that took 25 µs per transaction, half of its limit, halted the chain for good after an outage.

**Cause.** The wait for prevotes stopped growing at 4 s plus 2 µs per transaction, and the disputed block had a new hash in each round.

**Fix.** An extension of the waits doubles after each round in which it expired, up to 10 s plus 50 µs per transaction (C15). It applies only while the missing prevotes could form a quorum, so a real dispute keeps its short rounds. It shrinks by one step per height, because a backlog has many large blocks.

A smaller block was rejected, because a hung executor must still halt the chain (P4). A first version extended the round and prevote deadlines only, and the halt remained.

**Test.** `test_bug_404_*` in `crates/protocol/consensus/src/tests.rs` and `testing/system/consensus/test_large_block_with_slow_executor.py`. The original case failed again with the programs of 04284e4.

**Cost.** A round that waits for a connected, silent validator can last 10 s plus 50 µs per transaction longer. A block may be older at its prevote by the time for which the voter held it, up to the extension.
