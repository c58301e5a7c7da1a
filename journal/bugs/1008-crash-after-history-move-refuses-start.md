# Bug 1008: after a crash during the move of its history, a rotated validator refuses to start

A model tester found it in the attempted fix of [bug 961](961-failback-after-rotations.md), 2fc3b82c, which was never released.

**How it showed.** The genesis was 20 days old, and the validator had rotated its key. After a SIGKILL at the unlink of `history-start`, the next start exited because height 0 was older than `trust_period_days` (3 of 3 runs).

**Cause.** The move removed the blocks and checkpoints before the synced state was durable. The ledger then opened at the genesis, whose membership lacks the rotated key.

**Fix.** 2fc3b82c is reverted, so no move exists. [Bug 1007](1007-short-partition-moves-true-history.md) has the options and the cost.

**Test.** `testing/system/sync/test_history_retention_in_partition.py` checks that the blocks are not removed. It does not inject the crash.
