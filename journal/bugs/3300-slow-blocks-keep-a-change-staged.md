# Bug 3300 (open): while blocks are slow, a staged change does not take effect

A model tester found it. It breaks C34.

**How it shows** (measured, 3 of 3 runs). A needed validator's executor takes 4.3 s a block, within its timeout of 5 s, and each link has a delay of 20 ms. The operators remove that validator.
After 90 s and 20 blocks the removal is still staged, and `submit` exits with 3 and names the three healthy validators as not ready. With 1.5 s a block it takes effect after 6 s.

**Cause.** `Candidate::list_recent` (`crates/protocol/replica/src/staging.rs`) omits readiness signatures that are older than 3 s plus the block interval. A key signs once for each height, after the parent is final.
An overdue block is proposed before those signatures arrive, and the previous height's are one block duration old.

**Possible fix,** not tried. Sign again before a signature exceeds that age, or let the proposer wait briefly for the new height's signatures while a change is staged.

**Test.** `testing/system/governance/test_staged_change_with_slow_blocks.py`, an extended expected failure.
