# Bug 1185: the first status request during a stalled commit says `syncing`

CI found it on fa828f25, where `test_stalled_disk_raises_an_alert` failed once. **It is open.** The metrics and the alert report the stall, and no read is answered.

**Cause** (by reading). The API stores the height at which the replica had caught up only when a request asks for it (`get_caught_up_height`).
If the first request arrives while a commit is stalled, that height is above the ledger's, so the node counts as syncing.

**Suggested fix** (not tried). Store that height when the replica catches up. Reporting `stalled` for every syncing node instead would also fail its liveness check.

**Test.** `test_bug_1185_*` in `testing/web/test_alerts.py` stalls only the commit. It is expected to fail, and did in 3 of 3 runs. The earlier test now requests the status before the stall.
