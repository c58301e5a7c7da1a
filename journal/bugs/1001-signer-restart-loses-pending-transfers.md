# Bug 1001 (open): a restart of the signer loses pending transfers if a standby waits

A model tester found it, as a remaining case of bug 975.

**How it shows.** At about 250 transfers/s, 14 of 20 restarts moved the signer to the other node, and 5 of those lost 4 to 8 `pending` transfers (measured). Without a standby, 10 restarts lost none.

**Cause** (read). A node whose signer serves another one closes its sessions at once, so it cannot forward the transfers that it has not sealed.

**Why it is open.** No fix was tried, for lack of time. A later close delays every failover, and must not let the node answer read barriers. A restarted signer could instead prefer its previous client, which it would have to store.

**Test.** `testing/regressions/test_bug_1001_*`, an expected failure.
