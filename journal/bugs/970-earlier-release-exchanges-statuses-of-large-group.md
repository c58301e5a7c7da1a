# Bug 970: an earlier release exchanges the statuses of over 512 equal rows

A model tester found this regression from the fix of [bug 937](937-label-marker-race-blocks-rows.md). This release paid 300 of 513 equal rows with different labels.
04284e4 then ran an identical copy of the file, and reported paid labels as `rejected`.

**Cause.** That fix numbered such a group by label, and an earlier release numbers it by line.

**Fix.** Every group is numbered by line. Its markers are sent in rounds of 512 occurrences, and a round starts only once the ledger has the previous one.
A copy that loses a round reads the markers, and numbers its remaining rows again. Its journal's labels of unmarked, pending occurrences then no longer count.
The rounds start at multiples of 512, so a lookup that saw only part of a round cannot make one bulk span two.

| Option | Result |
|---|---|
| By label, as before | This bug. Two copies with different labels could also split the markers, and neither could pay (tested) |
| By label only if the genesis has rule version 3, which earlier releases refuse | Two mechanisms, and that split remains (by reasoning) |
| **By line, in rounds** | Chosen. The copy that won the latest round can always continue |

**Test.** `testing/regressions/test_bug_970_*`, and `test_bug_937_relabelled_copy_does_not_split_the_markers`. All three failed without the fix.
In 18 races of three shuffled copies of 3,000 equal rows, 12 of them after the runs were killed, every row was paid once.

**Cost.** One block for each 512 equal rows with different labels. With 1 s blocks, 5,000 took 12.1, 12.0 and 12.1 s, against 3.2, 3.0 and 3.1 s (measured alternately, over loopback, on a loaded machine).
A million would take 33 minutes (extrapolated). A file with at most 512 rows in each such group sends the same requests as before.
