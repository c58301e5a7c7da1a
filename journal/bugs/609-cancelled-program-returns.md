# Bug 609: An ended program of a swap returns

Found by an independent model tester.

**How it showed.** After a table was added and removed again, the node started a deleted hotfix, and `node check` passed.

**Cause.** A start ended the replacement only in memory, and `node check` did not read `programs.json`.

**Fix.** The start writes both copies after it has ended a replacement. `node check` starts the programs that the next start would.

**Test.** The test in `test_bug_609_cancelled_program_returns.py` fails on 04284e4.

**Cost.** None.
