# Bug 906: after a rejected row is removed, other machines cannot continue from the latest file

A model tester found it in the fix of bug 885. The other added row was `unknown` on a second machine, and could not be retried.

**Cause.** A removal recorded no version, so the latest one had a row that the second journal never saw.

**Fix.** A file that keeps an added row and removes another is a version, and closes the removed row. A retry or a cancel of that file already did so.

**Test.** `test_bug_906_*` in `crates/cli/tests/operations/pay_copies.rs`.

**Cost** (counted). Two markers and their keys. Only a new batch can then pay the removed row.

The same tester saw that a mistyped `--unused-through` above the head stayed in the journal. `pay` now refuses it first.
