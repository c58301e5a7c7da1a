# Bug 311

Found in 04284e4 by a model tester. After its last batch segment was deleted, a node served an unfinalized batch as that of an old block.

**Cause.** A buffered batch was found by its location, which a lost batch had had.

**Fix.** Every batch from memory is compared with the requested hash.

**Cost.** One header hash per read. Speed was not measured.

**Test.** `test_bug_311_*`. The Rust test failed with the fix removed. The network test depends on timing, and passed in one run on 04284e4.
