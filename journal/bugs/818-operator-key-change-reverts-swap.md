# Bug 818: A pending replacement of the operator key silently reverts the swap that ended a halt, and the faulty executor halts the chain again

**Open.** A model tester found it on 04284e4.

**How it showed.** In a dispute, an approved `operator-key` change is pending. The 62% operator swaps with its current key, and finality resumes. The node then returns to the faulty executor without a log line or a `problem`, and the next trigger halts the chain (3 of 3 runs).

**Cause.** `select_operations` (crates/replica/src/evidence.rs) takes changes before declarations, so the declaration is invalid before it is recorded. `verify_own_declaration` (crates/replica/src/execution/swaps.rs) revokes it without a report.

**Suggested fix.** Keep the revocation, which protects against a stolen key. Log an error and set `problem` until the operator swaps again, and let `swap` and `membership submit` warn when both are pending. The test asks for more: a swap that lasts or is refused.

**Test.** `testing/regressions/test_bug_818_operator_key_change_reverts_swap.py`, an expected failure.
