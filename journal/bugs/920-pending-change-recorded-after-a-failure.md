# Bug 920: a pending change is recorded after a validator that it needs has failed

**Closed in version 4.** Voters check [signatures of readiness](../staged-changes.md) from the block. A validator can still fail just after it has signed, which is in the fault model. The tests are in `testing/system/governance`. The rest of this file describes c2c08686.

**Open in part.** A model tester judged this limit of the fault model fixable.

**How it showed.** `--min-implementations=4` was submitted during a dispute, and the 7% validator then crashed. Once the dispute ended, the chain halted again.
A faulty node could cause the same by sending an approved change to its peers.

**Cause.** Only the approving command and the receiving node checked who is online.

**Fix.** A proposer omits all changes while the latest would take the quorum from the connected validators that can vote. An earlier change waits too, because it would void the latest.
The [former objection](../governance-checks.md) to this, a pool with one slot, no longer applies: a later change is proposed first.

**Open.** A faulty proposer skips the check, and a correct one assumes that a joiner votes, because few nodes are connected to it. Voters could refuse such a block, as in C8. That was not built:
their views differ, and a needed voter that refuses a disputed block, which every round proposes again, would halt the chain with no cause in the report.

**Tests.** `test_bug_920_*` in `testing/regressions`, which halts without the fix, and in `protocol/pending_changes.rs`, where the voters' case is an expected failure.

**Cost** (not measured). Two quorum evaluations per proposal with a pending change. A change can take effect long after `submit` has exited with 3. While its removal waits, a validator's lane accepts nothing (C26).
