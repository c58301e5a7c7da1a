# Bug 416: a rejoin convicts an honest validator

**Closed by the [restart manifest](../restart-manifest.md).** A rejoined validator no longer proposes at its permitted heights. Validators that could form a quorum need a manifest instead (F10), whose incarnation makes every slot new.
The text below describes the earlier design, whose rules F5 to F8 and tests are gone.

A model tester found it on 04284e4. A validator lost its disk, rejoined with a permit, and was jailed when an absent validator returned with its earlier proposal.

**Cause.** A permit ends a recovery without a bound on the rounds that the key has signed.

**Fix.** The validator signs a timeout in its own turns at that height (C20). Never proposing was rejected: when all validators have rejoined, as in a new network with an absent validator, nobody would. So it proposes after a whole rotation in which no block had a supermajority's prevotes.

It also stores and announces the permit, and honest nodes then drop its double votes of those heights. Double proposals remain evidence (P5).

From rule version 3 on, every node that holds the permit proposes it, and a block records double votes only 64 heights after theirs. A recorded permit excuses them for good.
The permit's receivers are a supermajority, so correct ones hold over a third of the stake. The excuse covers three heights: a permit can be used at the height after its own, and the key may have signed the next.
It is part of `Progress`, which clients and executors do not read, and starts no epoch. So an operator cannot add epochs with permits.

| Option, by argument | Why it was not taken |
|---|---|
| Voters refuse a block with excused votes | A Byzantine operator gives its evidence to the proposers and its permit to the others. It can then fail every round, with a new permit each time. Nodes would also have to store all permits for ever |
| A permit raises `pardoned_height` | An operator could pardon its own double proposals |
| Only double votes of early rounds count, and a rejoined validator skips those | Double votes of later rounds would no longer be evidence against anyone |
| Mark the votes that follow a rejoin | It changes the certificates that every client verifies |
| Never propose at that height | The chain halts for good if every connected validator has rejoined. Any round may have been signed, and only a lost record could say which |

**Open.** The last option's case: a validator that must propose can sign a second proposal. Consensus version 2 and rule version 2 are released, so their blocks can still record the votes.
`test_bug_416_no_validator_is_convicted_if_a_whole_quorum_rejoins` shows the second proposal on real nodes (6 of 6 runs), as an expected failure.

**Why no rule closes it** (an argument, not model-checked). Take two runs in which every connected validator has lost its record and one validator is absent.
In the first, no round of this height was signed before. In the second, every validator proposed in its turns up to some round, and only the absent one holds those proposals.
The connected validators receive the same messages in both. The first run needs a proposal, or `node rejoin` would never end a halt, so let one be signed in round `r`.
The second run can have passed `r`, and then has two proposals for that slot. They differ, because the first has a time and batches that nobody connected knows.
P5 requires that pair to be recorded. An exception for a permit, or for a mark in the second proposal, is open to every Byzantine operator, because a lost disk cannot be proved.
So P5, liveness after a rejoin, and no conviction of an honest validator cannot all hold. A delay only makes the second run less likely.

**Test.** `test_bug_416_*` in `crates/safety/registry/tests/rules.rs`, `crates/protocol/replica/tests/protocol/operator_commands.rs` and `testing/system/consensus/test_rejoin_without_conviction.py`. The original case failed again with the programs of 04284e4.

**Cost.** If all validators rejoin with a permit, the first block takes one more round per validator. A double voter is jailed 64 blocks later.
A Byzantine operator can keep its double votes off the chain with a permit. Not timed.
