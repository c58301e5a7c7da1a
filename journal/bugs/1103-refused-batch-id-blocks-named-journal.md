# Bug 1103: A refused batch id blocks the named journal

Found by a model tester. It is a regression of the fix of bug 1063.

**How it showed.** After `pay --journal` refused an id, it also refused the id that its error printed. `--dry-run` accepted the refused id. For an id without a visible character, the error printed an empty one.

**Cause.** The journal stores the id before the lookup that shows whether the batch is new.

**Fix.** `--dry-run` runs the checks that need no network. It cannot see the ledger, so it accepts
an id that is not canonical only with that batch's journal. An invisible id has its own error.

**Tests.** `test_bug_1103_*` in `testing/regressions`.

**Cost.** Not measured.

## Open

A named journal still keeps a refused id, because replacing it caused a second payment (bug 1118). Its test is an expected failure.
