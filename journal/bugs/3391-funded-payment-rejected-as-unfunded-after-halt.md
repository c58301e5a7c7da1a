# Bug 3391 (open): after a halt, the gateway gives a funded payment the reason AM04

A model tester found it. The fix of [bug 3082](3082-partitioned-node-gives-stale-balance.md) caused it, and stays, because the old bug gave wrong balances.

**How it shows** (measured). A funded payment missed its deadline in a halt of 36 s. It was rightly rejected, but with AM04 instead of TM01.

**Cause.** No payment leaves the queue while the balance read waits for the barrier, and every queued payment that expires gets AM04.

**Possible fix,** not tried. Give TM01 unless a balance has shown a shortfall for that payment.

**Test.** `testing/system/gateway/test_queue_reason_in_halt.py`, an extended expected failure.
