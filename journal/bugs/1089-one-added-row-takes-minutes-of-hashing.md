# Bug 1089: one added row makes `pay` hash for minutes after a batch of equal amounts

**Partly open.** Found by a model tester. It is a regression from the fix of bug 990, on chains that ran rule version 2.

**How it showed.** After another batch of 10,000 transfers with the same sender and amount, one added row took 141 s of CPU time instead of 0.3 s (measured by the tester).

**Cause.** Each transfer that shares two fields with an unpaid row takes 131,072 hashes.

**Fix.** Above 256 such groups, the search first removes the references that derive from another batch id in a journal of this machine.

**Test.** `testing/regressions/test_bug_1089_*`.

**Cost** (counted). Such a search reads every linked journal, one at a time.

## Open

Transfers of another machine or program still take 14 ms each. An expected failure shows it. Only the hash distinguishes them from rows of the batch,
so a limit would either pay a row twice (bug 990) or refuse a valid edit permanently. Both are worse than the delay.

## Closed by rule version 4

Row ids and batch records replaced the mechanism, and consensus skips every body of an earlier client. See [payment-files.md](../payment-files.md#row-ids-and-batch-records).
