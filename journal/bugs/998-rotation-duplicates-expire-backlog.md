# Bug 998: after a key rotation, a full backlog settles slowly and can expire (open)

A model tester found it in the fix of [bug 420](420-rotation-drops-halt-backlog.md).

**How it shows** (measured, with one-second blocks). The rotated validator's lane holds a halt's backlog.

| Backlog | Burst pool | Without a rotation | With one |
|--:|--:|---|---|
| 8,003,584 | 33,554,432, the default | all settled in 71 s | all settled in 77 s |
| 2,097,152 | 2,097,152 | all settled in 29 s | all settled in 393 s and 544 s. In a third run, 253,952 expired after 1,000 blocks |

**Cause.** Two successors and the restarted owner resubmit the lane (C26). A duplicate is skipped at execution, but uses the burst pool.
Once that is empty, each block holds only the refill, here 2,048 transactions, duplicates included.

**Options** (by reasoning, not built). One successor loses the lane if it is faulty. Charging no duplicates changes the block limit, which is a consensus rule.
Dividing the lane among its holders needs another takeover protocol.

**Test.** `testing/regressions/test_bug_998_*` is an expected failure. It checks the delay, because an expiry takes 17 minutes.
