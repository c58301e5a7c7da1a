# Bug 416: a rejoin convicts an honest validator

A model tester found it on 04284e4. A validator lost its disk, rejoined with a permit, and was jailed when an absent validator returned with its earlier proposal.

**Cause.** A permit ends a recovery without a bound on the rounds that the key has signed.

**Fix.** The validator signs a timeout in its own turns at that height (C20). Never proposing was rejected: when all validators have rejoined, as in a new network with an absent validator, nobody would. So it proposes after a whole rotation in which no block had a supermajority's prevotes.

It also announces the permit, and honest nodes then drop its double votes of those heights. Double proposals remain evidence (P5). The permit is in no block, so a Byzantine proposer that holds both votes can still record them.

**Test.** `test_bug_416_*` in `crates/replica/tests/protocol/operator_commands.rs` and `testing/regressions`. The original case failed again with the programs of 04284e4.

**Cost.** If all validators rejoin with a permit, the first block takes one more round per validator. The mesh has a new message, with which a Byzantine operator can also keep its double votes off the chain.
