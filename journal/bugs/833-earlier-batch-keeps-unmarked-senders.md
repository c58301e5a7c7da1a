# Bug 833: a settled batch of 04284e4 keeps its unmarked senders

A model tester found it in the fix of bug 108. An edited extract paid a row of the 17th sender again.

**Cause.** 04284e4 marked only the 16 lowest senders, and a run whose rows had all settled returned before it sent the missing markers.

**Fix.** It returns early only if every sender has its marker. A batch without any marker also searches each sender's statement for a row with its id, from its bound on (bug 880).
A lookup of the marker at other accounts was rejected, because a batch id belongs to its sender.

**Test.** `test_bug_833_*` in `crates/cli/tests/operations/pay_copies.rs` and `testing/regressions/`. Without the fixes, the extract was paid.

**Cost** (counted, not timed). The repeated run needs those senders' keys. On a chain that ran rule version 2, a new batch without `--created-at` reads its senders' whole statements, with 128 hashes for each transfer.
