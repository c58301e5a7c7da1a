# Bug 868: a retry moves equal rows between labels

A model tester found it in the fix of bug 209, with a recorded history. An equal row was added above a rejected one. After a retry, a copy of the first file called the unpaid invoice `settled`.

**Cause.** A new generation had no label, and was paired by line.

**Fix.** It goes to the row with the label of its earlier generation. Its own label still needs the pairing marker.

**Test.** `test_bug_868_*` in `crates/cli/tests/operations/pay_copies.rs`.

**Cost.** None.

[Bug 882](882-copy-with-one-equal-row-claims-other-label.md) replaced this mechanism.
