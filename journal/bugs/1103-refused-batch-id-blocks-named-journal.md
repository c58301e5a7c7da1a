# Bug 1103: A refused batch id blocks the named journal

Found by a model tester. It is a regression of the fix of bug 1063.

**How it showed.** After `pay --journal` refused an id, it also refused the id that its error printed. `--dry-run` accepted the refused id. For an id without a visible character, the error printed an empty one.

**Cause.** The journal stores the id before the lookup that shows whether the batch is new.

**Fix.** A journal in which no entry depends on the id takes an equivalent one. `--dry-run` runs the checks that need no network. It cannot see the ledger, so it accepts
an id that is not canonical only with that batch's journal. An invisible id has its own error.

**Tests.** `test_bug_1103_*` in `testing/regressions`.

**Cost** (counted). One more journal entry after a refusal.
