# Bug 1135 (open): the `problem` of an isolated standby names missing blocks, and not its connections

A model tester noticed it, and another reproduced it.

**How it shows** (measured). A standby takes the signer and reaches no validator. Its status has `is_isolated`, but its `problem` and its readiness say "its signer has seen blocks that this node lacks.
If no node has them, follow docs/halt-runbook.md". The other nodes have those blocks. A standby that loses its links after it has caught up reports the isolation.

**Cause** (by reading). `describe_own_problem` prefers the voting error to the result of `check_following`, although the isolation causes that error.

**Why it is open.** No fix was tried.

**Test.** `test_bug_1135_*` in `testing/regressions`, which is expected to fail.
