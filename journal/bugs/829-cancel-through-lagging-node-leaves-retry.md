# Bug 829: `--cancel` through a lagging node leaves a retry pending

A model tester found it in the fix of bug 206. The row was reported as `rejected`, and then settled.

**Cause.** A cancel above the run's first verified height counted as that run's own. A lagging node made an older one count.

**Fix.** That height comes from a linearizable read.

**Test.** `testing/system/payments/test_cancel_through_lagging_node.py`. Without the fix, the rejected row settled.

**Cost** (counted). One barrier read for each `--cancel`.
