# Bug 1074: nothing names a slow primary executor

A model tester found it.

**How it showed.** `flat` took 4 s per block. No block came for over 20 s, and then one every 4 s. Every status was healthy, and by its rule the only lasting alert was `QledgerClockOffset`.

**Cause.** The only reported limit on an executor's time was the hang timeout.

**Fix.** If each of the primary's last three executions took over the block interval, and over 1 s, `problem` names it, as do `qledger_executor_slow` and the alert `QledgerExecutorSlow`.
The node stays ready, because it still votes.

**Options** (not built). The tester suggested a comparison with the cross-checks, but a node may run none. So the report also appears if blocks are too large for every implementation,
and it advises a swap only if another is faster. The extension of C15 is unchanged, so the first blocks still take several rounds.

**Tests.** `testing/system/executors/test_slow_executor_reporting.py`, seen failing, and `deploy/alerts-test.yml`.

**Cost** (counted). One lock for each execution, status request and scrape.
