# Bug 1016: a closed signer connection loses pending transfers if a standby waits

A model tester found it, as a remaining case of bug 1001. It also occurs without that fix. 04284e4 was not run.

**How it shows** (measured). At about 250 transfers/s, a proxy closes the voting node's signer connections, and accepts new ones at once.
5 of 30 closes moved the signer, and one lost 11 `pending` transfers. Without a standby, 30 closes lost none. No confirmed transfer was lost.

**Cause** (by reading). `admit_client` reserves the signer only after the signer's own start. Otherwise it admits the standby at once, and the refused primary closes its sessions before it has forwarded its intake.

**Fix** (C27). A node that has lost its signer runs the handover of a shutdown before it closes its sessions: it waits until its accepted transfers are in its peers' batches, for at most 3.5 s.
It still closes its consensus connection at once, so it confirms no read meanwhile (L4). A request that was already being checked at the disconnection is now refused too.

| Option | Result |
|---|---|
| Reserve the signer after every disconnection (by reasoning) | Delays the failover after a crash, and misses a node that notices the closed connection later than the signer |
| Hand over before the sessions close | Chosen |

**Limits.** Those of bug 962: one batch leaves every 0.25 s, and only while the node has peers. It logs a warning if transfers remain.

**Cost** (counted). If the former node is still running, the peers admit the standby after the handover: 10 ms later without unsent transfers, and at most 3.5 s.

**Tests.** `testing/regressions/test_bug_1016_*`. Both failed without the fix. The second gives the standby the signer before the node notices, and lost 44 of 100 transfers (measured, one run).
