# Bug 1140: `audit` resumes a range that the source no longer has

A model found it by reading, and a model-written test showed it.

**How it showed.** An audit of the kept branch failed at its confirmation, and left its progress file. The directory was then replaced by one of the abandoned branch.
The same command printed "passed in an earlier run" for blocks that it had never read. It then failed, because the listed nodes contradicted them.

**Cause.** A recorded range was matched by its heights and the source's path. Its last block was compared with the source only in a store with two known branches.

**Fix.** A range of the file is resumed only if the source has its last block.

**Cost** (counted). One block read for each resumed range.

**Test.** `test_bug_1140_progress_of_another_branch_is_not_resumed`.
