# Bug 416: a rejoin convicts an honest validator

A model tester found it on 04284e4. A validator lost its disk, rejoined with a permit, and was jailed when an absent validator returned with its earlier proposal.

**Cause.** A permit ends a recovery without a bound on the rounds that the key has signed.

**Fix.** The validator signs a timeout in its own turns at that height (C20). Never proposing was rejected: when all validators have rejoined, as in a new network with an absent validator, nobody would. So it proposes after a whole rotation in which no block had a supermajority's prevotes.

**Test.** `test_bug_416_*` in `testing/regressions`.

**Cost.** If all validators rejoin with a permit, the first block takes one more round per validator.
