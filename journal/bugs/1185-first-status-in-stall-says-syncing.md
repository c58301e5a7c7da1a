# Bug 1185: the first status request during a stalled commit says `syncing`

CI found it on fa828f25, where `test_stalled_disk_raises_an_alert` failed once.

**Cause.** The API stored the height at which the replica had caught up only when a request asked for it.
If the first request arrived while a commit was stalled, that height was above the ledger's, so the node counted as syncing.

**Fix.** The replica reports that height, and the API keeps no copy.

**Test.** `test_bug_1185_*` in `testing/web/test_alerts.py` stalls only the commit. It failed in 3 of 3 runs without the fix.
