# Bug 1094: a primary's restart clears its `QledgerHalted` during a halt

A model tester found this regression from the fix of [bug 1036](1036-resumed-primary-fires-halt-alert.md).

**How it shows** (measured, 3 of 3 runs). A primary restarts as the standby while its validator reaches under a third of the stake. Neither node then has the alert.

**Cause.** The rule counted a standby's value as 0, because the node with the signer would report the halt. An isolated node reports none.

**Fix.** A standby's value is 0 only while another node of the scrape job exports `qledger_halt_seconds` and is not syncing. That node has the alert if the halt lasts.

**Options** (by reasoning). A validator label would change the series of existing deployments.

**Limit.** The rule assumes that one job scrapes one chain.

**Tests.** `testing/regressions/test_bug_1094_*`, which failed without the fix. `deploy/alerts-test.yml` has the case of a syncing node.

**Cost** (counted). While no scraped node knows the network's state, a former primary's last value stands for up to 10 minutes, like that of a stopped node.
