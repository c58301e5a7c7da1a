# 1971: a power loss can be reported as disk damage

**Open.** After one of 221 power losses, a node logged `dropping damaged data` for `index/000000001473-16-119.v3.run`. Runs below 256 heights are not synced, so the file had its length but not all of its pages.
The node rebuilt the run, and gave no wrong answer. But each detection counts in `qledger_damaged_records_total`, so by its rule `QledgerDamagedStorage` tells the operator to check a healthy disk. The run did not scrape the metric.

**Proposed fix.** Do not count damage in an unsynced run that an earlier process wrote.

**Tests.** None.
