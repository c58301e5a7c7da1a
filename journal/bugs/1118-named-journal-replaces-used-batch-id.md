# Bug 1118: A named journal replaces the id of a paid batch

Found by a model tester. It is a regression of the fix of bug 1103.

**How it showed.** 04284e4 paid a batch under an id with U+2013. A copy with a new `--journal` timed out under that id, and its repetition with a hyphen paid again.

**Cause.** A journal without orders took any equivalent id. The failed run also overwrote the state directory's link to the journal with attempts.

**Fix.** A stored id is never replaced, and only the run that refuses it removes it (bug 1103). The alternative, a lookup of every replaced id, is a larger change. An overwritten link is kept under another name.

**Test.** `test_bug_1118_*` in `testing/regressions`.

**Cost** (counted). One more symbolic link for each journal whose link is overwritten.
