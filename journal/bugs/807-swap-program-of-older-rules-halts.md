# Bug 807: `executor check`, `node check` and `swap --program` accept a program that lacks the chain's rule version, and the swap halts the chain

**Open.** A model tester found it on 04284e4.

**How it showed.** Under rule version 2, the 62% operator returns to the flat executor of 63c837c. All three commands exit with 0, and no further block is finalized, also after a restart (4 of 4 runs). The node reports that it votes and is ready, and `status` elsewhere says that executors disagree.

**Cause.** `ExecutorProcess::start` falls back to protocol version 1. The probe in `swap_executor` (crates/node/src/admin/server.rs) and `check_dependencies` check only the start and the name. `executor check` silently skips the vectors of later versions.

**Suggested fix.** Compare the negotiated version with the membership's rule version in the probe, and with that of the genesis in `node check`. Let `executor check` print the skipped vectors, and fail for version 1 unless asked for it.

**Test.** `testing/regressions/test_bug_807_swap_program_of_older_rules_halts.py`, an expected failure.
