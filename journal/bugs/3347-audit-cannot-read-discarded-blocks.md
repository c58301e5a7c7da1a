# Bug 3347: `audit` fails at height 1 on `discarded/N/`

A model tester found it. F9 and the recovery guide say that `audit` reads that directory.

**How it showed** (measured). After a restart whose last kept block is above height 64, `qledger audit DATA_DIR/discarded/1` exits with 1: "the audit FAILED at height 1". `--from-height` and `--trusted-header` do not help.
The same branch passes in the data directory before the restart.

**Cause.** That directory has only the end of the history, and `audit` always starts a data directory at height 1 (`Source::list_checkpoint_heights`). It takes no second source for the kept blocks.

**Fix.** `audit` reads the lower blocks, and the batches of copied ones, from the directories of later restarts and from the data directory. The hash chain verifies them like any others.

**Left.** As for any data directory, that node must have the history from height 1.

**Test.** `testing/system/audit/test_audit_of_discarded_blocks.py`.
