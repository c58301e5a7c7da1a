# Bug 937: two copies race for the label markers, and rows of the batch can never be paid

A model tester found it. Two machines ran a file of 9,000 rows at once, one in reverse order. 2,424 rows stayed `ambiguous` in every later run.

**Cause.** New occurrences were numbered by line, and the markers of equal rows were in different requests. Each copy won one, so one label had two occurrences and the other had none.

**Fix.** The markers of up to 512 equal rows are sent in one bulk, which a block executes together. A larger group is numbered by label, so that both copies propose the same markers.

| Option | Result (by reasoning) |
|---|---|
| Number every group by label | An earlier release numbers by line. With an identical copy, it would report a paid label as rejected |
| Only the bulks | A group can exceed a bulk |
| One marker of a group per block | 5,000 equal rows take 5,000 blocks |

**Test.** `testing/regressions/test_bug_937_*`, with groups of 2, 300 and 4,200 rows. All three failed without the fix.

**Cost** (counted). Up to 16,384 markers of small groups are in flight, instead of 65,536. For over 512 equal rows with different labels, an earlier release can exchange their statuses even in an identical copy.

**Limit.** Two concurrent copies that give over 512 equal rows different labels can still split their markers.
