# Bug 318

Found in 04284e4 by a model tester. A bad sector in an old block segment stopped retention and indexing.

**Cause.** Pruning scanned a file before deleting it, and its error skipped the other steps.

**Fix.** Pruning reads no deleted file, the steps are independent, and indexing skips an unreadable segment. A scan treats a bad sector as damage if a valid record follows it.

**Cost.** A bad sector under a file's last header still fails that file's reads, because truncating there during an outage would lose confirmed records. Speed was not measured.

**Test.** `test_bug_318_*`. The one in `testing/system/storage/test_retention_with_bad_sector.py` failed on 04284e4.
