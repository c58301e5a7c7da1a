# Bug 828: A payment journal that is rebuilt as the guide says exchanges the statuses of equal rows, and the paid invoice is paid again

**Open.** A model tester found it on 3a4ee6e.

**How it showed.** A file gains INV-9, which settles, and then the equal INV-10, which is rejected. Another machine runs the first and the latest version, and reports the opposite. It accepts and pays a correction of INV-9 (3 of 3 runs). 04284e4 is correct here, so the fix of bug 209 caused this.

**Cause** (by reading). `list_row_ids` (crates/cli/src/commands/pay/numbering.rs) sorts equal rows that are new to the journal by label, and INV-10 sorts first. All rows have results, so the version markers are never read.

**Elsewhere** (not run). Any journal that is two versions behind, and equal rows that an earlier release added in one version.

**Suggested fix.** When adopting results of equal rows with different labels, read the version markers, and refuse unless the journal has every earlier version. Alternatively, record a digest of each label on the ledger.

**Test.** `testing/regressions/test_bug_828_rebuilt_journal_swaps_equal_rows.py`, an expected failure.
