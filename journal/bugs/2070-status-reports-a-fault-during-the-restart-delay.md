# Bug 2070: `status` reports a fault during a restart's delay

**Open.** A model tester found it. Nothing is lost.

**How it showed** (measured). All four validators had adopted a manifest, and were waiting for its first block ([1910](1910-restart-within-one-second.md)).
`qledger status` said `HALTED ... too few validators vote`, and `Check the status and the clock of each, and the connections between them`. It named neither the manifest nor the delay.
An operator who then restarts a validator that the quorum needs adds a minute. After the delay, the same nodes were `live`.

**Cause** (by reading). `crates/node/api/src/halt/next_steps.rs` has no step for a pending restart, so it gives its fallback. Only `restart apply` prints the delay.

**Proposed fix.** Add a cause and a step with the remaining time.

**Test.** `test_bug_2070_*` in `testing/system/recovery/test_recovery_reports.py` (expected failure, extended).
