# Bug 1040: `audit` passes below the damaged last packs of the shorter branch (open)

A model tester found it. It is a remaining case of [bug 1023](1023-audit-passes-below-missing-segment.md), and shows with and without that fix.

**How it showed.** A store had the abandoned branch up to height 1024, and the kept one up to 448. With the kept pack of segment 385 overwritten,
`audit` passed heights 1 to 384 and exited with 0 (3 of 3 stores). Without a second branch it exited with 1. `--to-height` detects the damage.

**Cause** (by reading). `find_branch` returns `None` both for a damaged pack and for another branch's block.

**Why it is open.** It was found too late to test a fix, and none was tried.

**Fix to try.** Fail if the search skips a pack whose content does not match its hash.

**Test.** `test_bug_1040_*` in `testing/regressions`, extended and marked as expected to fail. Its control is an audit of the intact store.
