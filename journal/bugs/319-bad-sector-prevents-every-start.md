# Bug 319

Found in 04284e4 by a model tester. A bad sector in the last batch segment prevented every start.

**Cause.** The start read the whole segment to write it again, and any read error was fatal.

**Fix.** It skips sectors that cannot be read, which the page cache does not hold. The record is then dropped as damaged.

**Cost.** None. Speed was not measured.

**Test.** `test_bug_319_*`. The one in `testing/system/storage/test_start_with_bad_sector.py` failed on 04284e4.

## The last record's header

A bad sector there still failed every start, because the node cannot tell it from an outage of the volume, and truncating could drop a batch for which it has voted.
No record is ever appended to an old batch segment, so the start now leaves that tail in place, reports the damage, and fetches the batch again. The test's case `last_header` selects that sector.
