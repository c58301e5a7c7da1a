# Bug 1152: a node of the abandoned branch makes emptied validators refuse the correct `trusted_header`

**Closed by the [restart manifest](../restart-manifest.md).** No peer can make a validator refuse a signed base (F8).
The text below describes the earlier design, whose rules F5 to F8 and tests are gone.

A model tester found it on 8f88b4dd. It is a regression of 5b9d8aab, the second fix of bug 1030.

**How it showed** (measured by the tester, 3 of 3 runs). All validators lost their disks, and one with 7% was restored. An observer kept its later blocks, against the runbook.
The chain stayed at the backup's head, also after the observer was emptied. The warning advised the abandoned branch's head as `trusted_header`.

**Cause.** After a restore, the kept head is the branch point, so the abandoned branch has its child. The refusal is durable (F8).

**Open.** The validators see the same disks, settings and messages as with an earlier header (bug 1030), where resuming loses payments. So they halt, and the operators decide.
Since 6a149a70, `node rejoin` clears the refusal once that peer is stopped. The warning and the runbook name both cases and their remedies.
Since the fix of bug 1153, a peer of a longer and newer abandoned branch that has pruned the header's child causes the halt too (by reading).
That fix also extends the halt to a backup with over a third of the stake (bug 1173).

**Test.** `test_bug_1152_*` in `testing/regressions` (extended) is an expected failure. It also runs the remedy, whose failure is not expected.
