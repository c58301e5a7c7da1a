# Bug 1144: Another sender's journal disables the check of equivalent ids

Found by a model tester. It is a remaining case of bugs 1102 and 1119.

**How it showed.** 04284e4 paid one sender's file under an id with U+2013, and another sender's under the id with a hyphen. With a new `--journal`, the first file was paid again under the second id.

**Cause.** Any journal with attempts under the exact id ended the comparison, although a batch id belongs to its sender.

**Fix.** Only the run's own journal ends it, or one with a sender of the file.

**Test.** `test_bug_1144_*` in `testing/regressions`.

**Cost** (counted). One pass over that journal's attempts.
