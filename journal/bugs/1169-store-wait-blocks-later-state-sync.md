# Bug 1169: the wait for the store blocks every later state sync

A model tester found it on 4b3a910f. It is a regression of the fix of [bug 1139](1139-store-outage-demands-empty-data-directory.md).

**How it showed** (measured by the tester, 3 of 3 runs). After the fork procedure, a validator whose store was unavailable fetched a state of the abandoned branch.
Later it was paused until its peers had pruned its head. It did not catch up until the store returned.

**Cause.** The check of a fetched state (F7) waited for the store without a timeout, and no third of the stake confirms an abandoned state. The replica got no `StateFetched`, so it started no other fetch.

**Fix.** Only `confirm_stored_history` waits for the store, because its alternative is an exit. `check_abandoned_branch` discards the state after 20 s, and the replica can fetch again.
During an outage, its log line asks for the store instead of an empty `data_dir`.

**Cost** (by reading). If only the store links a kept state to the node's head, that state is downloaded repeatedly during the outage.

**Limit** (by reading). A store that hangs delays each check by its request timeout.

**Test.** `testing/regressions/test_bug_1169_*` (extended).
