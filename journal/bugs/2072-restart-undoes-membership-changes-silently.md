# Bug 2072: a restart undoes membership changes without a report

Found by a model tester. It is fixed.

**How it showed** (measured). After a backup, the operators suspended a member, closed the perimeter and rotated the largest validator's key. Every disk was lost, and the chain was restarted from that backup.
With a later backup as `--source`, the proposal said `DISCARDED, with 0 receipts in the 8 blocks`, so that discarding them looked harmless.
After the restart, the suspended member and an account that was never admitted both paid. The same transfers had been rejected before the loss.

The former validator key was current again. Its node had the new key, so it was `isolated`, and the quorum needed it. The chain resumed after `key_path` was set back and the procedure was repeated from step 2.
The recovery page has no such step, and the operator guide does not say to keep a former key. When a node was restored from a backup that had the rotation, the chain resumed with the new key.

**Cause.** The proposal lists only receipts. Step 5 of the recovery page covers members' payments, freezes and key replacements, but not the operators' changes.

**Fix.** The proposal says of each discarded head whether it commits to another membership than the base. It does not list the changes. The recovery page has a step that repeats them, also for lost blocks that no source has.

**Test.** `test_bug_2072_*` in `testing/system/recovery/test_recovery_reports.py`.
