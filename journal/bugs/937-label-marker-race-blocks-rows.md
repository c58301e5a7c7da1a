# Bug 937: two copies race for the label markers, and rows of the batch can never be paid

A model tester found it. Two machines ran a file of 9,000 rows at once, one in reverse order. 2,424 rows stayed `ambiguous` in every later run.

**Cause.** New occurrences were numbered by line, and the markers of equal rows were in different requests. Each copy won one, so one label had two occurrences and the other had none.

**Fix.** The markers of up to 512 equal rows are sent in one bulk, which a block executes together. A larger group was numbered by label, which caused [bug 970](970-earlier-release-exchanges-statuses-of-large-group.md), and now takes one bulk after another.

| Option | Result (by reasoning) |
|---|---|
| Number every group by label | An earlier release numbers by line. With an identical copy, it would report a paid label as rejected |
| Only the bulks | A group can exceed a bulk |
| One marker of a group per block | 5,000 equal rows take 5,000 blocks |

**Test.** `testing/regressions/test_bug_937_*`, with groups of 2, 300 and 4,200 rows. All three failed without the fix.

**Cost** (counted). Up to 16,384 markers of small groups are in flight, instead of 65,536.
