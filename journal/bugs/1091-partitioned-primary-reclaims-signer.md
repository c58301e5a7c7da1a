# Bug 1091: a partly partitioned primary reclaims the signer from a healthy standby

A model tester found this regression of a7cdec08 ([bug 910](910-isolated-standby-keeps-the-signer.md)).

**How it shows** (measured, 3 of 3 runs). Two other validators are down for 13 s during a failover, and the primary is partitioned from them.
It reclaims the signer, and the chain stays halted until it is stopped.

**Cause.** A node without a quorum returned the signer to the node that last reached one. That does not show which node would reach one now.

**Fix.** a7cdec08 is reverted. That reopens bug 910 for a standby that reaches some validator, but no quorum, as in 04284e4.

| Option (by reasoning, not run) | Result |
|---|---|
| Forget a node's quorum once it reports none | Misses a partition that begins while the primary is down |
| Any node replaces one that has reached no quorum since its admission, with or without a backoff | The nodes alternate during other validators' outage, while operators run `swap` at one of them. It also needs an exception for a node that catches up (bug 1093) |
| Revert | Chosen, because rules on connectivity have now caused bugs 925 and 1091 |

**Test.** `testing/regressions/test_bug_1091_*`. It failed with a7cdec08.

**Cost.** The reopened case of bug 910. The unreleased heartbeat has its earlier format again.

**Since rule version 4** the process tests are `test_partitioned_node_does_not_reclaim_*` in `testing/system/failover`.
