# Bug 3347 (open): `audit` fails at height 1 on `discarded/N/`

A model tester found it. F9 and the recovery guide say that `audit` reads that directory.

**How it shows** (measured). After a restart whose last kept block is above height 64, `qledger audit DATA_DIR/discarded/1` exits with 1: "the audit FAILED at height 1". `--from-height` and `--trusted-header` do not help.
The same branch passes in the data directory before the restart.

**Cause.** That directory has only the end of the history, and `audit` always starts a data directory at height 1 (`Source::list_checkpoint_heights`). It takes no second source for the kept blocks.

**Possible fix,** not tried. Read the blocks below the fork from the parent data directory.

**Test.** `testing/system/audit/test_audit_of_discarded_blocks.py`, an expected failure.
