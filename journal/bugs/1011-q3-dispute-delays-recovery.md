# Bug 1011: after a dispute that lacks only Q3, finality resumes up to 14 s after the patch (open)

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

**Why it is open.** The delay is bounded, and no time was left to test a change of the consensus timeouts. No fix was tried.

**Fix to try.** Skip the extension, or precommit nil at once, if the primary executor was replaced after the prevote and now has another result.
Alternatively, extend for a result that lacks only Q3 only while a cross-check can still attest it (C12). `test_bug_802_*` must still pass.

**Test.** `testing/regressions/test_bug_1011_*.py`. The case `collusion` is marked as expected to fail, and `no_collusion` is its control.
They measured 12.93 s and 0.47 s, in one run each. Unlike the tester's wrong result, the test's also fails the node's own check (V26), so a fix must not depend on that check.
