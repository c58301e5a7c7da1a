# Bug 3458: a gap in a node's history hides a row that another sender has paid

A model reviewer found it by reading the fix of [bug 3451](3451-checks-of-other-senders-are-skipped.md).

**Cause.** A node ends a statement's page before a gap. `pay` took that short page as complete, and never read the newest entries, so a file with another `--from` was paid again.

**Fix.** A short page and a 410 now mean the same: the stored entries that reach the newest one start later.

**Test.** `test_gap_in_a_statement_does_not_hide_a_later_paid_row`, through a proxy that omits two entries.

[The same review](../reviews/changed-tests-and-fixes-at-peak.md) found [bugs 3570 and 3571](3570-one-node-decides-that-a-row-is-unpaid.md).
