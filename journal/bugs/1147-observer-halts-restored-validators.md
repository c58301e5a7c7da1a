# Bug 1147: an observer of the abandoned branch halts restored validators

A model tester found it on d050194c.

**How it showed** (measured by the tester, 10 of 10 runs). All validators were restored with `resolved_fork_height`, and one observer ran on the abandoned branch without that setting. Every validator abstained, and `node rejoin` had no effect.

**Cause.** The observer returns each validator's latest vote (C19). F6 suppressed that only at a sender with the setting.

**Fix** (F6). A node ignores its own votes up to one height above `resolved_fork_height` if the sender is no validator.
P1 does not depend on them: a lost record recovers from validators' statements, and a rolled-back one counts against the fault budget.

**Cost** (by reading). Up to that height, only validators can reveal a rolled-back signing record.

**Test.** `testing/regressions/test_bug_1147_*`.
