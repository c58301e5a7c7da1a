# Bug 3611: `reference_used` names a height below the settlement that causes it

A model found it by reading, while it added that refusal to the history checker ([bug 3610](3610-checker-lacks-the-refusal-of-a-used-reference.md)). The fix of bug 3330 caused it.

**How it showed** (measured). A node refused a repeat at height 97 for a payment of block 98. The refusal broke no rule at its height (A6), and the answer lacked the proof of that payment.

**Cause.** Admission fixes the answer's height, and then searches the disk up to the current one.

**Fix.** If the search finds a settlement, admission brings the request's open orders to the current height before it refuses any. Ignoring the later block instead would admit a repeat that the node knows of.

**Test.** `test_bug_3611_*` in `crates/node/api/tests/api/orders.rs`. It is a race: without the fix it failed at the 98th of its 100 blocks, and with one order in each request it passed.

**Cost** (counted). One more read of the window, only for a request with such a refusal.
