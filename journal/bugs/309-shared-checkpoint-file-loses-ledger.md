# Bug 309

Found in 04284e4 by a model tester. Pruning nodes that each lost one checkpoint file lost the ledger.

**Cause.** Both checkpoints share their files, and parity restores at most 16 KiB of a deleted one.

**Fix.** A node that prunes keeps a copy of each file, which the repair uses and the scrub verifies. Options considered, not built: a hard link survives no truncation, and a periodic whole checkpoint delays pruning and needs a long replay.

**Cost.** Twice the checkpoint writes and space on such nodes: 180 to 320 bytes per transfer instead of 90 to 160 (extrapolated). Existing files get their copy about 10 s after the first start. Speed was not measured.

**Test.** `test_bug_309_*`. The one in `testing/system/storage/test_loss_of_one_checkpoint_file.py` failed on 04284e4.
