# Bug 947: in the SDK, one order from before the retention makes the call's other aged orders unknown

A model tester found it. It is the counterpart of [bug 907](907-one-old-order-blocks-rust-send-payments.md).

**Cause.** All orders from before the payment window took the oldest one's bound, which a pruned node cannot deny.

**Fix.** Only orders within 60 s share a bound, as K16 says. The bounds are read from the newest to the oldest. After a failed read before the window, the older orders take an earlier known height, so a node that is down delays one read and not all.
Reading an order's own bound only after its lookup has failed was rejected by reasoning: that lookup can take the whole timeout.

**Test.** `testing/system/payments/test_order_after_pruned_proof.py`. Without the fix, the later order was unknown.

**Cost** (counted). Two sequential requests for each minute of creation times in a call, instead of two for all orders from before the window.
A model tester measured 63 s for 1,440 orders that were one minute apart, with a delay of 40 ms, against 0.6 s before the fix. The Rust library reads its bounds sequentially too.
Concurrent reads were not built: each would fetch its own hash chain for a header of retired keys.

**Not explained.** With a `max_lifetime_ms` of 10,000, that tester's 200 aged orders were all unknown ("this signing has expired") in 3 of 4 first calls, against 0 of 3 before the fix. Each retry settled.
The guess was a head that had become outdated during the reads. A test that delayed one read by 7 or 10 s did not reproduce it: the SDK signs such an order again with a new head.
