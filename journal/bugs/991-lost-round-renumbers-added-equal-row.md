# Bug 991: after a lost round of label markers, an added equal row takes an occurrence of the first file

A model tester found it in the fix of [bug 970](970-earlier-release-exchanges-statuses-of-large-group.md). No other machine could then rebuild the journal, and after a race the added row was never paid.

**Cause.** The run numbered all unmarked rows again by line, so a row that was added at the top took an occurrence of the first file.

**Fix.** It numbers them in the journal's order, with new rows last (K22). Each version therefore keeps its occurrences.

**Test.** `test_bug_991_*` in `testing/regressions`, which failed without the fix.

**Cost.** No further request. Not measured.
