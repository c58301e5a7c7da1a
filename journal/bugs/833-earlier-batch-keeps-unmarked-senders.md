# Bug 833: a settled batch of 04284e4 keeps its unmarked senders

A model tester found it in the fix of bug 108. An edited extract paid a row of the 17th sender again.

**Cause.** A run whose rows had all settled returned before it sent the missing markers.

**Fix.** It returns early only if every sender has its marker. The bug remains open until that run. A search of each sender's statement would close it, but every new batch would then compute 128 hashes for each earlier transfer. That was not built.

**Test.** `test_bug_833_*` in `crates/cli/tests/operations/pay_copies.rs`. Without the fix, the extract exited with 0. The one in `testing/regressions/` shows the remaining case.

**Cost** (counted). That run needs those senders' keys, and exits with 3 without them.
