# Bug 856: an observer that is behind admits the retry of a settled version 1 order

A model tester found it in the fixes of bugs 102 and 103. The observer and one small validator had been down, and started first after the upgrade.

**Cause.** The observer counted as caught up, and its lookup ended below the settlement, which no payment window has.

**Fix.** While its chain has rule version 2, a node admits nothing until it has passed one read barrier since its start. No node of this release admits a version 1 body with a reference, so only one in flight (bug 105) can settle later.

| Option | Result |
|---|---|
| A barrier for every submission | Stops admission in every partition |
| Raise `payments_after` at the upgrade to version 3 | Drops every pending payment at the upgrade, and leaves version 2 as it is |

**Test.** `testing/system/observers/test_observer_that_missed_upgrade.py`. It fails on 53675a7.

**Cost.** Under rule version 2, a node that starts during a partition answers submissions with `partitioned`.
