# Bug 1172: After a refused run of an earlier release, the edit of its batch is paid again with another `--from`

Found by a model tester. It is a remaining case of bug 1155.

**How it showed.** An earlier release paid `outbox/payroll.csv`, and the directory was renamed. That release refused an edit at the same path, and left a journal without attempts. This release paid the edit again from another sender.

**Cause.** A journal without attempts counted as proof that nothing was sent, if it was both the link's target and this run's journal.

**Fix.** That exception is deleted. If an earlier release's link leads to no attempts, the senders are unknown, and a new batch needs `--journal`.
The open case of bug 1155 remains, because its record exists before the earlier release runs.

**Test.** `test_bug_1172_*` in `testing/regressions`.

**Cost** (counted). If an earlier release's run sent nothing, its retry with this release needs `--journal` once, which the error says. The retry of this release's own run does not.
