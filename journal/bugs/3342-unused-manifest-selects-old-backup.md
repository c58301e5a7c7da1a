# Bug 3342: a backup with an unused manifest outranks every later backup

A model tester found it.

**How it showed** (measured). A stopped validator adopted a manifest after the chain had resumed by itself, and was backed up. Much later, `node restore --backup DIRECTORY` chose that backup, at height 9,
and the chain resumed without the payment of block 118.

**Cause.** A backup at a manifest's base is named after that incarnation, so that it outranks the discarded branch. But without the incarnation's first block, nothing shows that the restart took place.

**Fix.** If another backup is above every head that such a manifest names, `node restore` names both and selects neither. The backups alone cannot decide it: the higher one may also be of a discarded branch that
nobody had collected. A new backup now shares files with the one that was created last, instead of the one that ranks highest.

**Left.** That validator does not follow the running chain until its `data_dir` is emptied, and its status does not say so.

**Test.** `testing/system/recovery/test_backup_with_unused_manifest.py`.
