# Bug 881: the current release runs a file that 04284e4 edited, and records no version

A model tester found it in the fix of bug 854, with a rebuilt journal and with `--cancel`.

**Cause.** Only a journal's first run without `--cancel` recorded the version.

**Fix.** Every run records it if the file has a row that none of the journal's recorded versions has.
If 04284e4 paid different added rows on two machines, the second machine's version cannot be recorded until a machine with the other version runs a file with all of them. The recipient's statement then exposes the row ([bug 107](107-second-journal-pays-edited-row.md)).

**Test.** `test_bug_881_*` in `crates/cli/tests/operations/pay_copies.rs`. It fails on 8074141.

**Cost** (counted). One lookup of the versions when a copy first runs an edited file.
