# Bug 1103: A refused batch id blocks the named journal

Found by a model tester. It is a regression of the fix of bug 1063.

**How it showed.** After `pay --journal` refused an id, it also refused the id that its error printed. `--dry-run` accepted the refused id. For an id without a visible character, the error printed an empty one.

**Cause.** The journal stores the id before the lookup that shows whether the batch is new.

**Fix.** `--dry-run` runs the checks that need no network. It cannot see the ledger, so it accepts
an id that is not canonical only with that batch's journal. An invisible id has its own error.

**Tests.** `test_bug_1103_*` in `testing/regressions`.

**Cost.** Not measured.

## The named journal

Replacing any id without attempts caused a second payment (bug 1118), because that run had only timed out.

**Fix.** A run removes the id from its journal only when it refuses that id, which follows the lookup that finds no marker of it. A timeout or a signal leaves the id. Storing the id only after the lookup would repeat bug 1118.

`--dry-run` disagreed with the real run about a journal that only the state directory links, a named journal of another id, and a journal of rule version 1. It now reads all three.
It still uses no network, so it cannot recognize an id that only the ledger has, and its error says so.

**Cost** (counted). Three more syncs for a refused id. With a configured network, `--dry-run` creates the state directory.
