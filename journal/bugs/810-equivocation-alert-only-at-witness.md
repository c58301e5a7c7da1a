# Bug 810: `QledgerEquivocation` fires only for the node that found the evidence, not for the jailed validator or any other node

**Open.** A model tester found it on 04284e4.

**How it showed.** Prometheus with deploy/alerts.yml scrapes four validators. Validator 0 signs two proposals for one slot, and a block records the proof. All nodes list it, but the alert fires only for the witness (4 of 4 runs with evidence). An operator scrapes only its own nodes, so the offender's operator is not told.

**Cause.** Only `publish_operation` (crates/replica/src/evidence.rs) reports `EvidenceFound`. Evidence from a peer or from a finalized block increments nothing.

**Suggested fix.** Export a gauge of jailed validators from the membership, and alert on it. It survives a restart, and clears at `unjail`.

**Test.** `testing/regressions/test_bug_810_equivocation_alert_only_at_witness.py`, an expected failure.
