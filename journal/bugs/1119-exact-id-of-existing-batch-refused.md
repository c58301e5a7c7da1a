# Bug 1119: Another sender's journal blocks the exact id of an existing batch

Found by a model tester. It is a regression of the fix of bug 1102.

**How it showed.** `pay` refused a paid batch's own id, because another sender's journal had an equivalent one. The errors advised that id and then a new journal, which paid again.

**Cause.** The comparison with the journals failed before the marker lookup.

**Fix.** It fails only if the exact id has no marker (K22). Until that lookup, the journal does not store the id. Both errors say that a file that was already sent needs its first id.

**Test.** `test_bug_1119_*` in `testing/regressions`.

**Cost** (counted). That refusal needs one marker lookup for each sender. Like other refusals after a lookup, it can leave `unknown` rows in an existing result file.
