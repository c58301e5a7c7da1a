# Bug 323

Found in 04284e4 by a model tester. A replaced node did not search its archive until its second checkpoint.

**Cause.** The retention floor was capped by an older checkpoint that did not exist, or from which no replay was possible.

**Fix.** The cap is the lowest height from which a restart can replay.

**Cost.** A block that is missing between the two checkpoints lets retention prune up to it. Speed was not measured.

**Test.** `test_bug_323_*`. The one in `testing/system/archive/test_archive_lookup_after_disk_replacement.py` failed on 04284e4.
