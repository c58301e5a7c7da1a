# Bug 832: batches above a gap delay a start

A model tester found it in the code of 04284e4. It was shown in a unit test, not on a network. One damaged batch leaves such a gap.

**Cause.** A start traced the ancestry of each stored batch, which above a gap walks all batches before it.

**Fix.** Only a child of the preferred branch, and each lane's last batch, select the branch.

**Test.** `test_bug_832_*` in `crates/protocol/mempool/tests/cut.rs`. Without the fix, 65,535 batches took over 30 s (measured).

**Cost.** None.
