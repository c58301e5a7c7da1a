# Bug 1102: An equivalent batch id pays again beside its journal

Found by a model tester. It is a remaining case of bug 1063.

**How it showed.** 04284e4 paid the second batch of one file name under an id with U+2013. After the upgrade, the same id with a hyphen paid it again.

**Cause.** `pay` compared the id only with that of `FILE.pay-journal`, which belongs to the first batch, and not at all with `--journal`.

**Fix.** An id without attempts is compared with those of all journals beside the file or its journal, and of all that the state directory links (K22).
The error names the journal. A file whose id is unreadable is ignored, so that it cannot block every new batch.

**Test.** `test_bug_1102_*` in `testing/regressions`.

**Cost** (counted). A new batch lists three directories, and reads each journal up to its id. Only one with an equivalent id or none is read whole. A repeated run reads its own journal once more.

**Limit.** That of bug 1063 remains on a machine without the journal.
