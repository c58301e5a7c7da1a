# Bug 827: a copy pays the remaining equal row again

A model tester found it in the first fix of bug 209. After a rejected row was removed, a copy reported the equal, settled row as `rejected`, and retried it.

**Cause.** The row kept occurrence 1, which only one journal recorded. The copy gave it occurrence 0.

**Fix.** No file skips an occurrence ([bug 209](209-reordered-equal-rows-swap-status.md)), so that removal is refused. Before a row is retried or reported as rejected, the occurrences that the file lacks are looked up. A settled one makes it `unknown`.

**Test.** `test_bug_827_*` in `crates/cli/tests/operations/pay_copies.rs` and `testing/regressions/`. Without the fix, the copy's retry exited with 0. The tester's script needs the removal to succeed, so the tests continue after its refusal.

**Cost** (counted). One more lookup for each rejected row, and two in a retry.

[Bug 882](882-copy-with-one-equal-row-claims-other-label.md) replaced this mechanism.
