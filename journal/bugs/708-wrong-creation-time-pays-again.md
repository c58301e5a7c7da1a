# Bug 708: A retry with a wrong creation time pays again

Found on 04284e4 by a model tester. A retry whose `--created-at` followed the first settlement was paid again by a node that lacked that
block.

**Cause.** As in bug 102, the clients waived `history_incomplete`.

**Fix.** They never do.

**Test.** `testing/system/payments/test_retry_with_incomplete_history.py`, which failed with the programs and the SDK of 04284e4.

**Cost.** See bug 102.
