# Bug 207: a node that is cut off makes a paid row `rejected`

A model tester found it on 04284e4. A copy reported a retried and paid row as `rejected`, through an honest node that was 15 blocks behind a partition.

**Cause.** A run that signs nothing is not checked by consensus, and every one of its reads had `min_height`, which skips the read barrier.

**Fix.** One step, `confirm_rejections`, precedes every report. It reads the latest header through the barrier, and then looks up the next generation of each rejected row. If either fails, those rows are `unknown`. So are the former statuses `not_sent` and `expired`, which said "not paid" without such a read.

**Test.** `test_bug_207_rejection_needs_a_linearizable_read` in `crates/cli/tests/operations/pay_copies.rs`. With the program of 04284e4, the run exited with 1.

**Cost.** One read barrier and one lookup for a batch with rejected rows. Without a supermajority they are `unknown`, after the timeout.
