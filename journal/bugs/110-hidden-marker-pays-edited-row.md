# Bug 110: a hidden marker lets a copy pay an edited row

A model tester found it on 04284e4. One listed node was down, and the other hid the marker of a batch that d329190 had paid. A copy paid an edited row beside its original.

**Cause.** That marker is a rejection, which no statement records. One denial and the statement counted as proof that it was absent.

**Fix.** The fix of bug 114: outside the window, only every listed node's denial excludes a result (K17). That includes a marker.

**Test.** `test_bug_110_edited_row_is_not_signed_while_a_marker_may_be_hidden` in `crates/cli/tests/operations/pay_copies.rs` asserts that nothing is submitted, and fails with the program of 04284e4.

**Cost.** A batch without a recent `--created-at` does not start while a listed node is down.
