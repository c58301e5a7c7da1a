# Bug 3085: disks that are replaced in turn, each once the previous node is ready, lose blocks

A model tester found it.

**How it shows.** Four validators shared a store that was down. Each disk was replaced once the previous node's `/health/ready` was 200. Afterwards no node had the transactions of about 500 of the first 900 blocks.

**Cause.** Readiness ignored backfill. Only the gauge `qledger_payment_ids_missing` showed the missing history.

**Fix** (Y15). A node is not ready while backfill lacks a required block, or a batch of a block that is 256 heights old or precedes its catching up. Its `problem` says so.

The gauge's condition would not do for readiness: it stays 1 for history that no node has, so one old gap would take every node out of its load balancer for good. An item therefore stops counting
once every validator and connected peer has reported it as absent. A validator that is down or refuses would prevent that, so the items of a task that has stored nothing for 30 s stop counting too.

**Cost.** After a state sync a node is unready for its whole backfill. A node that starts with a gap that nobody can fill is unready for 30 to 40 s if a validator is down.
If the only holder is unreachable for 30 s, the node is ready without its history; the gauge stays 1.

**Test.** `test_bug_3085_*` in `crates/node/sync/tests/sync/backfill_progress.rs`, and `testing/system/sync/test_readiness_during_backfill.py`.
