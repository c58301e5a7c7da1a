# Bug 319

Found in 04284e4 by a model tester. A bad sector in the last batch segment prevented every start.

**Cause.** The start read the whole segment to write it again, and any read error was fatal.

**Fix.** It skips sectors that cannot be read, which the page cache does not hold. The record is then dropped as damaged.

**Cost.** None. Speed was not measured.

**Test.** `test_bug_319_*`. The one in `testing/regressions` failed on 04284e4.

## Open

A bad sector in the header of the segment's last record still fails every start. The node cannot tell it from an outage of the volume, and truncating there could drop a batch for which it has voted.
The finder's script showed this in one of four runs on b331af0d, whose file was twice the usual size. The case `last_header` of the test selects that sector, and is expected to fail.
