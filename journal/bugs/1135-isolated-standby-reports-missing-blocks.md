# Bug 1135: the `problem` of an isolated standby names missing blocks, and not its connections

A model tester noticed it, and another reproduced it.

**How it shows** (measured). A standby takes the signer and reaches no validator. Its status has `is_isolated`, but its `problem` and its readiness say "its signer has seen blocks that this node lacks.
If no node has them, follow docs/operating/halt-runbook.md". The other nodes have those blocks. A standby that loses its links after it has caught up reports the isolation.

**Cause** (by reading). `describe_own_problem` prefers the voting error to the result of `check_following`, although the isolation causes that error.

**Fix.** An isolated node omits that voting error from its `problem`. It reports the error once it reaches enough validators, if it still lacks the blocks. There is no cost.

**Test.** `test_bug_1135_*` in `testing/regressions`. It failed without the fix.
