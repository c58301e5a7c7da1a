# Bug 319

Found in 04284e4 by a model tester. A bad sector in the last batch segment prevented every start.

**Cause.** The start read the whole segment to write it again, and any read error was fatal.

**Fix.** It skips sectors that cannot be read, which the page cache does not hold. The record is then dropped as damaged.

**Cost.** None. Speed was not measured.

**Test.** `test_bug_319_*`. The one in `testing/regressions` failed on 04284e4.
