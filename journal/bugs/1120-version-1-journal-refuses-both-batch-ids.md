# Bug 1120: After a refused id, a journal of rule version 1 refuses both ids

Found by a model tester. It is a case of bug 1103.

**How it showed.** One copy of a journal of rule version 1 continues under an id. Another copy is refused under an equivalent id, and then also under the right one. Nothing is paid twice, and the first copy can continue.

**Cause.** The journal stores the id before the lookup that refuses it. Replacing a stored id caused bug 1118.

**Fix.** That of [bug 1103](1103-refused-batch-id-blocks-named-journal.md#the-named-journal): the run that refuses an id removes it.

**Test.** `test_bug_1120_*` in `testing/regressions`.
