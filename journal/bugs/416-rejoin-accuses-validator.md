# Bug 416: a rejoin convicts an honest validator

A model tester found it on 04284e4. A validator lost its disk, rejoined with a permit, and was jailed when an absent validator returned with its earlier proposal.

**Cause.** A permit ends a recovery without a bound on the rounds that the key has signed.

**Fix.** The validator signs a timeout in its own turns at that height (C20). Never proposing was rejected: when all validators have rejoined, as in a new network with an absent validator, nobody would. So it proposes after a whole rotation in which no block had a supermajority's prevotes.

It also announces the permit, and honest nodes then drop its double votes of those heights. Double proposals remain evidence (P5). The permit is in no block, so a Byzantine proposer that holds both votes can still record them.

**Open.** Both remaining cases were examined again, by argument.

| Option | Why it was not taken |
|---|---|
| Voters refuse a block with excused votes | A Byzantine operator gives its evidence to the proposers and its permit to the others. It can then fail every round, with a new permit each time |
| Record the permit on chain | The Byzantine proposer can come first. Evidence would also have to wait until an honest proposer has had a turn. That should work, and needs a new consensus version |
| Never propose at that height | The chain halts for good if every connected validator has rejoined. Any round may have been signed, and only a lost record could say which |

**Test.** `test_bug_416_*` in `crates/replica/tests/protocol/operator_commands.rs` and `testing/regressions`. An expected panic there shows the open case of the votes. The original case failed again with the programs of 04284e4.

**Cost.** If all validators rejoin with a permit, the first block takes one more round per validator. The mesh has a new message, with which a Byzantine operator can also keep its double votes off the chain.
