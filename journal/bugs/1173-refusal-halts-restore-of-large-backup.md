# Bug 1173: an observer of the abandoned branch halts a restore whose backup has over a third of the stake

**Closed by the [restart manifest](../restart-manifest.md).** No peer can make a validator refuse a signed base (F8).
The text below describes the earlier design, whose rules F5 to F8 and tests are gone.

A model tester found it on 1030e087. It is a regression of 5aa60c80, the fix of bug 1153, and widens bug 1152.

**How it showed** (measured by the tester, 3 of 3 runs). All validators lost their disks, and one with 62% was restored. Every node had the backup's head as `trusted_header`.
An observer kept its later blocks, against the runbook. The chain stayed at that head. It resumed with the observer stopped, and on 04284e4 and the parent of 5aa60c80.

**Cause** (by reading). The emptied validators refuse the header, and withhold their recovery statements from the restored validator too, which needs all of them (F8).

**Open, by choice.** The validators see the same disks, settings and messages if the observer has the kept branch and the header is too early. There the same withholding prevents
the loss of settled payments (measured by the tester). Answering the restored validator would end this halt and restore that loss, so the halt stays.
Stopping the observer and `node rejoin` on the emptied validators end it. The restore procedure and the runbook now say to empty the observers, which is no fix.

**Test.** `test_bug_1173_*` in `testing/regressions` (extended) is an expected failure. It also runs the remedy, whose failure is not expected.
