# Bug 1013: a second restart of a rotated validator loses its deferred batches

A model tester found it in 08da145e, an attempt to fix [bug 998](998-rotation-duplicates-expire-backlog.md).

**How it showed** (measured). Only a rotated validator held 8,192 `pending` transfers. It was restarted 3 s after it voted with the new key, and none settled.
After a crash of the first successor, a restart of the second one lost 126,976 and 45,056 of 278,528. A build from before 08da145e lost none.

**Cause** (by reading). The list of deferred copies was only in memory, and `BatchLog::open` omits a former key's batches once its tip has the rotation.

**Fix.** 08da145e is reverted, so the owner resubmits its batches at its first start.

**Options.** Recovering a former key's batches at every start was not built. A release at shutdown would not cover a crash.

**Test.** `testing/regressions/test_bug_1013_*` covers the owner. It failed with 08da145e.

**Cost.** Bug 998 is open again.

**Not isolated.** An owner that ran through its rotation, and then restarted with the new key, did not replace the lost transfers within 25 s.
The tester suspects the same omission in `BatchLog::open`, which the revert does not change. [Bug 1055](1055-owner-stores-rotation-and-loses-batches.md) isolates it.
