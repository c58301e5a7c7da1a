# Bug 1343: an attempt just after the upgrade can lack proofs of absence

Found by a model tester. It is fixed.

**How it shows.** `pay` starts an attempt 63 s after the last block of the earlier version. The carry second (V35) is 60 s after the first block of version 4. If those blocks are
over about 2 s apart, an attempt from the minute after the upgrade breaks O13. The test shows that creation time. By V35, a row that is then not sent or cancelled within one lifetime stays `unknown`.

**Fix.** `Client::find_carry_end_ms` reads the first header of version 4. If no node has it, the head's time is the upper bound.

**Tests.** `test_bug_1343_*` in `testing/system/payments/test_payment_files.py`.
