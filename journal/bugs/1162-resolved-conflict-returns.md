# Bug 1162: a resolved conflict returns

Found by a model tester. It is a regression of the fix of [bug 1108](1108-one-pruned-node-hides-fork.md).

**How it showed.** A state directory had several uncompared heads of an abandoned branch. After the recovery of K7, the next call saved another conflict.

**Cause.** A conflict deleted only the record that had revealed it.

**Fix.** Both libraries delete every record when they save a conflict. The conflict's file stops all calls until the operators have named the valid history.

**Cost.** See [bug 1158](1158-outage-overrides-trusted-header.md).

**Tests.** `test_bug_1162_*` in `testing/regressions`.
