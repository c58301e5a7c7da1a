# Bug 3346: `node restore` succeeds on a discarded branch

A model tester found it. It is what remained of bug 1364.

**How it showed** (measured). With a last backup from a discarded branch, and before the store's next checkpoint, `node restore` exited with 0. `restart propose` then refused, with advice that could not work.

**Cause.** That of [bug 3341](3341-store-with-resolved-fork-cannot-be-restored.md): the replay did not know the manifest. Nor did the command compare its result with the manifests.

**Fix.** It refuses a head that a manifest discards, and says how to reach the kept branch.

**Test.** `testing/system/recovery/test_restore_of_discarded_backup.py`.
