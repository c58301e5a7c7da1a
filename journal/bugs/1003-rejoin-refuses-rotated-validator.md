# Bug 1003: `node rejoin` refuses an emptied validator with a rotated key

A model tester found it. 86fec90e caused it, and reopened bug 939.

**How it showed.** Before the node had synced, the command exited with 1, "needs no rejoin", and the halt continued.

**Cause.** The first status decided that refusal. At the genesis a rotated key is an observer's, whose signer counts as active.

**Fix.** The first status decides it only if it is a validator's.

**Test.** The existing `test_rejoin_waits_for_a_replaced_key[validator]` failed without the fix.

**Cost.** None (counted).
