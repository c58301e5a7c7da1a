# Bug 902: transfers above a damaged batch stay pending on an idle lane

The simulator found it with its new damaged batches, in 3 of about 18,000 runs. It has not been shown on real processes.

**How it showed.** An owner lost some of its own batches, could not fetch them in time, and sealed another branch. The transfers in its later, intact batches had no result after 90 s (simulated).

**Cause.** A lane forgot a lost batch's parent. So a block with the other branch did not show that the later batches were orphans, and the owner resubmitted
each only once the lane had passed its sequence number.

**Fix.** The lane keeps the parent of each lost batch (C30). Resubmitting every detached batch at the first seal was rejected by argument: it duplicates a whole backlog if the old branch wins.

**Test.** `test_bug_902_*` in `crates/protocol/mempool/tests/lost_batches.rs`, seen to fail.

**Cost.** 80 bytes per lost batch. A restart forgets those parents, and clients then resend.
