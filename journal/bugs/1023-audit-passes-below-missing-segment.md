# Bug 1023: `audit` passes below a missing segment of a store with two branches (open)

A model tester found it. It is a remaining case of [bug 997](997-audit-selects-abandoned-branch-of-late-store.md).

**How it showed.** A store had the abandoned branch up to at least height 512, and the kept one up to 448. Intact, it passed heights 1 to 448.
Without the segment that starts at 193, `audit` printed "The audit passed: heights 1 to 192" and exited with 0, not 1.
Without segment 321 it passed 1 to 320. Without segment 257 it failed, but did not name that height.

**Cause** (by reading). The binary search in `select_branch` takes an absent height at or above `--from-height` for the end of the kept branch.
It continues below the gap, and the audit ends there.

**Why it is open.** No time was left to test a fix, and none was tried.

**Fix to try.** If the probed segment is absent, probe the next present one instead.

**Test.** `testing/regressions/test_bug_1023_*.py`, marked as expected to fail. Its control is an audit of the intact store.
