# Bug 1019: the fork procedure restarts the ledger if only an observer has the kept branch (open)

A model tester found it. It is a limit of the fix of [bug 994](994-fork-procedure-loses-ledger-after-rotation.md).

**How it showed.** All validators were restored from backups, and forked from an observer. The operators kept the observer's branch, and emptied every validator.
The validators became `live` on a third history from the genesis, although the observer was connected. A payment that both branches had settled was missing.
With the kept head as `trusted_header`, they followed the kept branch.

**Cause** (by reading). F7 requests nothing from an observer at or below `resolved_fork_height`. The check of bug 994 runs only for a rejoin permit, which is not needed if every validator is empty.

**Why it is open.** No time was left to test a fix, and none was tried.

**Fix to try.** Refuse an empty `data_dir` with `resolved_fork_height` but without `trusted_header`. Until then, the runbook asks for that header.

**Test.** `testing/regressions/test_bug_1019_*.py`: a case that is marked as expected to fail, and its control.
