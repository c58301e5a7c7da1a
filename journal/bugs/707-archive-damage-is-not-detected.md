# Bug 707

Found in 04284e4 by a model tester. Damage to an archived object was found only when a request needed it.

**Cause.** Nothing read an object after pruning.

**Fix.** An idle uploader verifies up to 8 released objects a second (AR13). A first version read one a second in ascending order, and never ended a pass while volumes were added faster,
which made its test fail now and then. A second one omitted `checkpoints/`, `state/` and `catalogs/`.

**Cost.** Up to 8 requests a second, or about 90 GB a day with full packs (extrapolated). At 15,000 transfers/s the archive grows faster than that, so the scrub is a sample. Speed was not measured.

**Test.** `test_bug_707_*`. The one in `testing/system/archive/test_archive_damage_detection.py` failed on 04284e4.
