# Bug 305

Found in 04284e4 by a model tester. After a disk replacement, a briefly absent object removed its volume from the catalog.

**Cause.** A damaged volume was removed for a new upload, although the disk lacked its blocks.

**Fix.** A release verifies only what it would prune. A volume is removed only if the disk can replace it.

**Cost.** A damaged volume that is partly on the disk stops pruning, with an error, until the object is restored. Speed was not measured.

**Test.** `test_bug_305_*`. It failed with the fix removed.
