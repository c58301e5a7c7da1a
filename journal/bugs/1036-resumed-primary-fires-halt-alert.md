# Bug 1036: a paused primary that resumes as the standby fires `QledgerHalted`

A model tester found it. 04284e4 has it too (1 of 3 runs).

**How it showed.** A primary was paused for 20 s, and its standby took over. After it resumed, the critical alert fired for it while blocks were finalized
(3 of 5 runs, with a scrape interval of 1 s). The alert still fired after 60 s, and by its rule lasts 10 minutes.

**Cause.** Prometheus stored one sample of `qledger_halt_seconds` with the value 20.073. By reading, the resumed node still counts its closed sessions as connected.
As a standby it then omits that series, so `last_over_time` keeps the value.

**Fix.** For 5 s after a stall of its replica thread, a node omits `halt_seconds` instead of reporting a halt. That also covers a paused node without a standby.
The alert counts a standby's value as 0, so a real halt's last sample does not outlast a failover either. [Bug 1094](1094-restart-clears-halt-alert.md) added a condition.

**Options** (by reasoning). With `unless qledger_standby == 1`, the old sample would fire again when the standby restarts or gets the signer.

**Cost** (counted). After a stall, a node reports a real halt 5 s later. After a failover in a halt, the alert moves to the other node once that one has connected.

**Tests.** `testing/system/monitoring/test_halt_alert_after_pause.py` has one for the rule and one for the node. Both failed without the fix. `deploy/alerts-test.yml` has a failover in a halt.
