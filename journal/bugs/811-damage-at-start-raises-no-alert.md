# Bug 811: `QledgerDamagedStorage` misses damage that a start finds

A model tester found it on 04284e4.

**How it showed.** A node started with a damaged `format` and no earlier sample, and another with a damaged `signing`. Neither raised the alert.

**Cause.** `increase` is 0 for a counter that is 1 in its first sample. Damage to `signing` was not counted.

**Fix.** It is counted now, and so is damage to `disputed-block`. All six rules on event counters also fire for a positive counter of a process that is younger than the range, by the new `qledger_uptime_seconds`, or that had no sample at its start. A remote signer has no metrics, so there only its log and the node's `qledger_abstaining` show it.

**Test.** The tests in `testing/system/monitoring/test_damaged_storage_alert.py` fail on 04284e4. `deploy/alerts-test.yml` also covers a restart with an equal count.

**Cost.** An hour after a gap in the samples, an older event of the same process alerts again for the length of that gap.
