# Bug 1016: a closed signer connection loses pending transfers if a standby waits

**Resolved by the [spare](../spare-as-observer.md).** A demoted node keeps its intake and forwards it as an observer, without a deadline (G15). The rest describes the standby of c2c08686.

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

**Heavy load.** A model tester found that transfers remained, because only one batch left after each failed signature, every 0.25 s. Now up to 32 leave, within the lanes' bandwidth.
The table has three alternating runs of four failovers each, with requests of 2,000 rows (measured on an overloaded machine).

| Batches per failure | Accepted per failover | Handover timeouts | Failovers with missing transfers | Failover duration |
|---|---|---|---|---|
| 1 | 32,000 to 150,000 | 4 | At least 2 (8,000 and 90,000) | 5.0 to 7.9 s |
| 32 | 26,000 to 76,000 | 0 | 0 | 3.4 to 5.1 s |

While no lane takes them, a node whose key fails copies up to 32 batches every 0.25 s (counted). Forwards that miss their deadline are sent again sooner; the duplicates were not measured.

**Cost** (counted). If the former node is still running, the peers admit the standby after the handover: 10 ms later without unsent transfers, and at most 3.5 s.

**Tests.** `testing/regressions/test_bug_1016_*`. Both failed without the fix. The second gives the standby the signer before the node notices, and lost 44 of 100 transfers (measured, one run).
`test_bug_1016_*` in `crates/protocol/replica/tests/protocol/forwarding.rs` failed with one batch per failure.

## Open

Transfers that the peers do not take within 3 s stay in the former node's memory, and it logs a warning. A longer handover would keep the peers from admitting the standby (N3).
An expected-failure test shows this with a low `lane_bytes_per_second`.

**Since rule version 4** the process tests are `test_transfers_settle_within_10_s_*` and `test_node_that_is_cut_off_*` in `testing/system/failover`.
