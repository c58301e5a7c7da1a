# Bug 3590: a deleted import file keeps its space while its executor runs

A model found it while porting the script of bug 3040. **It is open.**

**How it showed** (measured). With 4M accounts under rule version 3, the disk had 372 MiB in use for 189 MiB of files. The difference was freed once the node had stopped.
Under rule version 4 the file has only the orders, the holds and the branch roots.

**Cause** (by reading). The executor's Landlock rule names the import file, and so holds its inode for the life of the process.

**Possible fix,** not tried. Write the file into a directory of its own, and name that directory in the rule. Truncating the file before its deletion would be simpler,
but the executor protocol promises that it never changes, so an executor may still map it. The disk sizing now includes that space.

**Test.** `testing/system/storage/test_import_file_space.py`, an extended expected failure.
