# 3201: a failed `stat` could overwrite an intact checkpoint file

**Found by** model review of the code. It was not reproduced with real processes.

**Cause.** `MappedFile::repair_range` took any error of `stat` for a deleted file, and had it written again from the mapping. During an outage of the volume, the mapping has zeros for each page that failed a read.

**Fix.** Only `ENOENT` or another inode counts as deleted.

**Test.** `test_bug_3201_failed_stat_does_not_replace_the_file_with_its_mapping`.

**Cost.** None.
