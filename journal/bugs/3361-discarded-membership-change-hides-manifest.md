# Bug 3361: `node restore` accepts a discarded branch that changed the membership

A model tester found it in the fix of [bug 3346](3346-restore-ends-on-discarded-branch.md), of which it is the remainder.

**How it showed** (measured). The command exited with 0 at discarded block 193, although the store had the manifest and its first block.

**Cause.** The replay took only the store's manifests of the ledger's own epoch and later ones.

**Fix.** It takes every manifest of a later incarnation, and verifies its first block with the membership of the manifest's epoch.
A model reviewer saw that former keys could then discard the current history, so that membership must not have any. That condition has no test, and a discarded branch that replaced a third of the keys is still accepted.

**Test.** `testing/system/recovery/test_restore_of_discarded_epoch.py`. The tester's version of it failed before the fix.
