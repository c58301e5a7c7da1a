# Bug 1167: a node stops archiving if it cannot list `archive_store.directory`

A model tester found it on 4b3a910f. It is a regression of the fix of bug 1138.

**How it showed** (measured by the tester, 2 of 2 runs). The store belonged to root with mode 0711, and the node's user owned its chain's subdirectory. Every upload failed with "Permission denied".

**Cause.** `write_file` opened the directory with `O_RDONLY`.

**Fix.** On Linux it uses `O_PATH | O_DIRECTORY`, which needs no read access, and still keeps the mount busy. Other systems need read access.

**Cost** (counted). No additional system call.

**Test.** `testing/system/archive/test_store_without_read_access.py` (extended, needs root).
