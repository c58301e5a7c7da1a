# Bug 1054: `audit` reports a range of the same run as "passed in an earlier run"

A model tester found it, beside [bug 997](997-audit-selects-abandoned-branch-of-late-store.md).

**How it showed.** An audit without `--progress-file` printed that line. Its result was right.

**Cause.** After an unusable checkpoint or a second history, the audit starts another pass and reuses the passed ranges. It did not distinguish them from those of the file.

**Fix.** Only a range that was loaded from the file prints the line. The file's format is the same.

**Cost** (counted). None.

**Test.** `test_bug_1054_*` in `crates/cli/tests/operations/audit_ranges.rs`.
