# Bug 1204: a used reference had the exit status of an unpaid order

Found by a model tester. It is fixed.

**How it showed.** A reference that was used again with other fields exited with 1. That status also tells a script to pay with a new reference, although the first order may be paid.

**Fix.** It exits with 5, in every sending command and in `payment`, `cancel` and `receipt`. The first draft took 4, which already means "settled, but an output could not be written".

**Tests.** `test_bug_1204_*` in `crates/cli/tests/operations/exactly_once.rs`.
