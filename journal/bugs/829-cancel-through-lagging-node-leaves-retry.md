# Bug 829: `pay --cancel` through a lagging node reports `rejected` and cancels nothing, and a pending retry then settles

**Open.** A model tester found it on 3a4ee6e.

**How it showed.** While node 3 is paused, one machine cancels a rejected row and retries it, and a gateway delays that retry. Another machine runs `--cancel` through node 3 as it resumes, and reports the row as cancelled. The retry then settles (3 of 3 runs).

**Cause** (by reading). `needs_attempt` (crates/cli/src/commands/pay/sender.rs) takes any cancel above `start_height` for its own. That height comes from a survey without the read barrier, so the older cancel looks new.

**Suggested fix.** With `--cancel`, take `start_height` from `get_linearizable_height`. Comparing transaction ids is not enough, because two runs can sign equal bytes.

**Test.** `testing/regressions/test_bug_829_cancel_through_lagging_node_leaves_retry.py`, an expected failure.
