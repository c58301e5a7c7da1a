# Bug 1891: the fault tests' checker fails while a node fetches transactions

**How it showed** (measured). On a busy machine, `lying-sync --case wrong-import` ended with "the node is still fetching the transactions of block 5".

**Cause.** The checker treated `height_not_reached`, a documented temporary answer, as final.

**Fix.** The checker repeats each read of the history that gets this answer for up to 120 s, and then fails with it.

**Test.** `lying-sync --case wrong-import` reaches this state only intermittently.
