# Bug 1016 (open): a closed signer connection loses pending transfers if a standby waits

A model tester found it, as a remaining case of bug 1001. It also occurs without that fix. 04284e4 was not run.

**How it shows** (measured). At about 250 transfers/s, a proxy closes the voting node's signer connections, and accepts new ones at once.
5 of 30 closes moved the signer, and one lost 11 `pending` transfers. Without a standby, 30 closes lost none. No confirmed transfer was lost.

**Cause** (by reading). `admit_client` reserves the signer only after the signer's own start. Otherwise it admits the standby at once, and the refused primary closes its sessions before it has forwarded its intake.

**Why it is open.** No fix was tried, for lack of time to test one.

**Options** (by reasoning). A reservation after every disconnection delays each failover. Alternatively, the primary forwards its intake before it closes its sessions.

**Test.** `testing/regressions/test_bug_1016_*`, which is expected to fail. It depends on a race, so it can pass.
