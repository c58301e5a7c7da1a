# 3461: a restart wrote a checkpoint before its first vote

**Found by** model review of the logs of 16 machines, on which every node was killed at 100,000 transfers/s.

**How it showed.** Four nodes had skipped one checkpoint while they caught up, and were killed while they wrote the next. Their replays of 121 blocks took 6.5 to 13.5 s, against about 2 s for the others' 29.
The share of the checkpoint in that time was not isolated.

**Cause.** A replay wrote and synced every due checkpoint but the last, to bound its memory. These nodes had held the same changes before the kill.

**Fix.** A replay writes one only once it holds the changes of 2^23 receipts, or of two periods between idle checkpoints. The last due checkpoint includes the changes of the omitted ones.

**Test.** `test_bug_3461_replay_leaves_only_its_last_due_checkpoint_to_the_first_commit`.

**Cost.** A long replay holds the changes of up to about 10M receipts instead of 4M: up to 600 MB more (calculated).
