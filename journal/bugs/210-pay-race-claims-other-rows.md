# Bug 210: two machines run one file, and one is refused

A model tester found it on 04284e4. The slower machine was told that the batch id "was already used for other rows".

**Cause.** The other machine's marker and rows settled between the lookup of the marker and that of the rows.

**Fix.** A row with a result causes a second lookup of the marker, at or above that result's height. The run is refused only if the marker is still absent, or has another digest.

**Test.** `test_bug_210_copy_accepts_a_batch_that_is_paid_during_its_lookups` in `crates/cli/tests/operations/pay_copies.rs`. With the program of 04284e4, the copy was refused.

**Cost.** One lookup, in that race.
