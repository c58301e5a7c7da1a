# Bug 212: `send_group` returns `Expired` while a signed copy can settle

Found on 04284e4 by a model tester. The copy settled one block later.

**Cause.** Only `submit_chunk` checked for extensions.

**Fix.** As in bug 211, a unique body never gives `Expired`.

**Test.** `testing/system/payments/test_group_expiry.py`, which failed with the programs and the SDK of 04284e4.

**Cost.** See bug 211.
