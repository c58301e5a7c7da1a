# Bug 3324: a payment with an old `created_at` reserves its amount forever

A model tester found it.

**How it showed** (measured). A payment of 900.00 had a `created_at` whose proof of absence the nodes had pruned, or that preceded the upgrade to rule version 4. It stayed pending.
A queued payment of 500.00 was then rejected with AM04 at its deadline, while the balance was 1,000.00.

**Cause.** `fetch_funds` counted every submitted order, also one below the floor, which can never execute.

**Fix.** It counts only the orders at or above a proved lower bound of the floor. While payments are queued and a submitted one is over a lifetime old, the gateway looks up an order of one lifetime and 2 s ago that it never sends.
That order's proof of absence gives the bound. The time of the upgrade is such a bound too.

**Options** (by reasoning). The age alone proves nothing, because the floor lags after a halt. No header has the floor, and a node's status is unverified.
Rejecting the old payment needs a proof that it is unpaid, and the journal does not index the debit of an order that it has. So the payment stays pending, and its offer is still repeated.

**Test.** `test_order_below_the_floor_reserves_no_funds`, which fails before the fix. Only the tester's script covered the upgrade.

**Cost** (counted). While an account's queue is not empty, two reads of the ledger and one scan of the submitted payments per second. The journal has one more column, and its unreleased format version is now 4.
