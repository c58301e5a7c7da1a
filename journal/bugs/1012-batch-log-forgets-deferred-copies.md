# Bug 1012: the batch log forgets the deferred copies of a cleared lane

A model tester found it in 08da145e, an attempt to fix [bug 998](998-rotation-duplicates-expire-backlog.md).

**How it showed** (measured). Only a rotated validator held 8,192 `pending` transfers. It restarted with the new key and received 10 transfers/s, and none of the 8,192 settled.
After a crash of the first successor, the second one lost 57,344 and 32,768 of 278,528. A build from before 08da145e lost none.

**Cause** (by reading). The deferral kept only hashes. The new key reuses the cleared sequence numbers, so `BatchLog::retire_batches` retired the former key's batches, and forgot them within 128 heights.

**Fix.** 08da145e is reverted, so no copy is deferred.

**Options.** Pinning the batches was not built, and would not fix [bug 1013](1013-owner-restart-loses-deferred-copies.md).

**Test.** `testing/regressions/test_bug_1012_*` covers the owner. It failed with 08da145e.

**Cost.** Bug 998 is open again.
