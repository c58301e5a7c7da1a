# Bug 992: after a crash between two rounds of label markers, rows of 04284e4 make an identical file `ambiguous`

A model tester found it in the fix of [bug 970](970-earlier-release-exchanges-statuses-of-large-group.md). 04284e4 had paid all 600 rows, and this release reported them as `unknown`.

**Cause.** Markers that matched only some rows always counted as a sign of relabelled rows.

**Fix.** If each marker matches the row on its line, and no other occurrence has a known label, the markers confirm the numbering by line. The rules for a group without markers then apply (K22).
A reordered copy stays `ambiguous` until the killed run resumes.

**Test.** `test_bug_992_*` in `testing/regressions/test_bug_991_992_*`, which failed without the fix.

**Cost.** No further request. Not measured.
