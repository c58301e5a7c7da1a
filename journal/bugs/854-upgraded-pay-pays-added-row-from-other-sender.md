# Bug 854: a row that 04284e4 added is paid again from another sender

A model tester found it beside the fix of bug 841. Both machines were upgraded and had run their files again.

**Cause.** That run recorded no version, and the other machine reads only the statements of senders that it knows.

**Fix.** The first run of the current release records the version of a file with an added row. Before that run, nothing on the ledger leads to the added sender, which remains as bug 107.

**Test.** `test_bug_854_*` in `crates/cli/tests/operations/pay_copies.rs`.

**Cost** (counted). That run sends one marker, and needs the key of the first file's lowest sender.
