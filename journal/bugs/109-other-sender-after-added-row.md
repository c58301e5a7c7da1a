# Bug 109: an edited file is paid again with another sender

A model tester found it on 04284e4. After a row was added and the journal lost, the same machine paid the file again with another `--from`.

**Cause.** The sender record is named by the file's recipients and amounts, and only the first version saved one.

**Fix.** Every run saves the record of its version before it sends a row, also a run that only removes rows or has nothing to send.

**Test.** `test_bug_109_every_version_is_refused_for_another_sender` in `crates/cli/tests/operations/pay_copies.rs`. With the program of 04284e4, the second sender paid.

**Cost.** One small file in the state directory for each version.
