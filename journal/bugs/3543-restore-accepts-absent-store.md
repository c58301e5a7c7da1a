# Bug 3543: `node restore --backup` accepts an empty mount point as its store

A model tester found it.

**How it showed** (measured). The command exited with 0 at block 129, while the real store had a payment at 133. The validator would have waited, so nothing was lost.

**Cause.** The restore took an empty listing for height 0, and did not apply AR20 to the restored catalog.

**Fix.** It checks the identity of the store before it reads it, and can be repeated once the store is mounted.

**Test.** `testing/system/recovery/test_restore_with_absent_store.py`.
