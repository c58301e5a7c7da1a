# Bug 402: a lane of 65,537 batches halts finality

A model tester found it on 04284e4. One faulty validator sent each peer a lane whose last batch differed. No block followed, also after its death and a restart of all nodes.

**Cause.** A cut was limited in transactions but not in batches, so correct proposers named a tip that no voter fetched. A failed round did not change the next cut.

**Fix.** A cut takes at most 2,048 batches of a lane. Each block that no supermajority prevoted quarters that and halves the transactions (C29). A holder prevotes `nil` on a cut that the others would not fetch, and a disputed cut's fetches survive a round change.

Two options were rejected by argument. An empty cut after some rounds, or a cut that shrinks with the round number, would let a proposer that lacks the dispute certificate avoid a dispute (P4). Omitting incomplete lanes would let a proposer suppress a lane by inventing its tip.

**Test.** `test_bug_402_*` in `crates/protocol/mempool/tests/cut.rs` and `testing/system/consensus/test_overlong_lane.py`. The original case failed again with the programs of 04284e4.

**Cost.** A lane seals four batches per second in a halt, so a block takes at most 512 s of its backlog (calculated).
