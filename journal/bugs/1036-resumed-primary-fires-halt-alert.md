# Bug 1036: a paused primary that resumes as the standby fires `QledgerHalted` (open)

A model tester found it. 04284e4 has it too (1 of 3 runs).

**How it showed.** A primary was paused for 20 s, and its standby took over. After it resumed, the critical alert fired for it while blocks were finalized
(3 of 5 runs, with a scrape interval of 1 s). The alert still fired after 60 s, and by its rule lasts 10 minutes.

**Cause.** Prometheus stored one sample of `qledger_halt_seconds` with the value 20.073. By reading, the resumed node still counts its closed sessions as connected.
As a standby it then omits that series, so `last_over_time` keeps the value.

**Why it is open.** It was found too late to test a fix, and none was tried.

**Fix to try.** Add `unless qledger_standby == 1` to the rule in `deploy/alerts.yml`. The active node still reports a real halt.

**Test.** `testing/regressions/test_bug_1036_*.py`, marked as expected to fail. It gives such samples to `promtool`, so it does not depend on the race,
and would not detect a fix in the node. Its control has a last sample of 0.
