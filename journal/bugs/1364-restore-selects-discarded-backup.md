# Bug 1364: `node restore` selects the highest backup, although a restart has discarded its blocks

Found by a model tester. Backups were ordered by height alone.

**Fix.** A backup's name begins with its incarnation. In `backup.json` it would have made one damaged old list block the choice, and a retention script that sorts by name would
have deleted the kept branch's backups first. Ordering by time alone was rejected: a scheduled backup of a node with an emptied disk would win.

**Test.** `test_restore_selects_*` in `testing/system/recovery/test_recovery_procedure.py`.
