# Bug 891: a node that missed the upgrade admits a version 1 retry of a settled order

A reviewer found it by reading the fix of bug 856. An observer was cut off, the chain went from rule version 1 to 2, and a unique body paid an order.
The observer then admitted a version 1 body with the same reference, which settled after the partition: a second debit.

**Cause.** The observer's ledger had rule version 1, where such a body is valid and no read barrier was required.

**Fix.** With a ledger of rule version 1, every submission that has a reference passes a read barrier. So such a body is admitted only before the upgrade is final (bug 105).

| Option | Result |
|---|---|
| One barrier after the start, as under version 2 | Misses a node that is cut off later, as here |
| A barrier for every submission | Also stops bodies without a reference, which no retry matches |

**Test.** `test_bug_891_*` in `testing/system/observers/test_observer_that_missed_upgrade.py`. Without the fix it shows the second debit.

**Cost.** Under rule version 1, such a submission takes one more round trip (not measured), and a partitioned node refuses it with `partitioned`.
