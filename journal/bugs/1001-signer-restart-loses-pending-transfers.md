# Bug 1001: a restart of the signer loses pending transfers if a standby waits

A model tester found it, as a remaining case of bug 975.

**How it showed.** At about 250 transfers/s, 14 of 20 restarts moved the signer to the other node, and 5 of those lost 4 to 8 `pending` transfers (measured). Without a standby, 10 restarts lost none.

**Cause.** A restarted signer served whichever node connected first. A node whose signer serves another one closes its sessions at once, so it cannot forward the transfers that it has not sealed.

**Fix.** The signer stores the incarnation that it admitted last, and admits only that one for 2 s after a start.

**Options** (by reasoning). A later close of the sessions delays every failover, and must not let the node answer read barriers. Storing the client key would not distinguish nodes that share one.

**Cost** (counted). If the node has restarted or failed too, the next one waits until 2 s after the signer's start. One small write without a sync for each admitted node.

**Test.** `testing/regressions/test_bug_1001_*`. It failed without the fix.

**Since rule version 4** the process tests are `test_each_graceful_signer_restart_*` in `testing/system/failover`.
