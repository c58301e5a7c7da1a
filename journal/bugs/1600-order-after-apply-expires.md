# Bug 1600: an order that is created after `restart apply` can expire

**How it showed** (measured). The last transfer of `test_recovery_guide_restarts_the_chain` failed in CI, and in 3 of 40 runs on a loaded machine, each time with a proof of expiry. No money was at risk.

**Cause.** `restart apply` returned when one node had adopted the manifest, and the guide's next step tells the members. The first block comes later, and voids every order of an earlier second (F13).

| Option | Verdict |
|---|---|
| The floor rises only to the proposal's time | Rejected. A discarded branch that runs between the proposal and the restart would leave valid orders, and the proposer's clock would decide which |
| `transfer` creates a new order after an expiry | Rejected. The member must first check the recipient, and callers that give a creation time gain nothing |
| **`restart apply` waits for the first block** | Chosen. It exits with 3 after `--timeout`. A stopped node cannot tell, so the command then says to repeat it |

The other system tests wait for the new incarnation before they send. The chaos scenarios use the command, so they now wait too.

**Wrong guess.** The first three versions of the test passed without the fix. They let `transfer` choose the creation time, and paused too few validators or the ones that it needs to choose it. The test now takes the time when `apply` returns.

**Test.** `testing/system/recovery/test_order_after_restart.py`.
