# Bug 1011: after a dispute that lacks only Q3, finality resumes up to 14 s after the patch

A model tester found it with a history checker, whose limit for a recovery is 10 s. It is a regression: the C15 extension came with da72d884.

**How it showed.** `flat` had a seeded bug, and the `paged` and `tree` validators ran the same bug, so the wrong result had 80% of the stake and lacked only Q3.
After a halt of 75 s, they were patched with `qledger swap --program`, 0.5 s into a round. No data was lost, and no answer was wrong.

| Run, with 12 validators | Time from the last swap to a new height, measured by the tester |
|---|---|
| 0c60be8e | 13.00 s, 12.80 s |
| 0c60be8e, without colluders | 0.44 s |
| 04284e4 | 3.37 s |

**Cause** (by reading). `VoteKeeper::can_reach_quorum` evaluates only Q1 and Q2, so it is true for the wrong result although no prevote is missing.
`poll_extended_deadline` therefore adds the C15 extension, which expires in every round and doubles up to 10 s, to a timeout that grows to 4 s.
A patched validator has already prevoted, and still waits for that deadline.

**Fix.** A validator whose primary executor now contradicts its own prevote precommits `nil` after the timeout of C10, without the extension. It cannot prevote the new result in this round.
Once a third of the stake has done so, the others time out (C13). The proofs of S1 to S3 use no deadline, and a prevote quorum still has precedence.

| Other option, compared by reasoning | Result |
|---|---|
| Precommit `nil` at once | Saves up to 4 s more, but the validator could not precommit a quorum for its new result that forms within the timeout |
| Extend only while a cross-check can still attest the result | A node does not know the state of other validators' cross-checks, so bug 802 could return |

**Test.** `testing/regressions/test_bug_1011_*.py`. The case `collusion` measured 13.16 s without the fix and 2.92 s with it, in one run each on a loaded machine.
`test_bug_1011_*` in `crates/protocol/consensus/src/tests.rs` checks the deadline. 4,000 new simulator seeds, from 731,100,000, passed.

**Cost** (not measured). One lookup of the block's status in each step between a prevote and its precommit.
