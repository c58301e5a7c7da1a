# Bug 947: in the SDK, one order from before the retention makes the call's other aged orders unknown

A model tester found it. It is the counterpart of [bug 907](907-one-old-order-blocks-rust-send-payments.md).

**Cause.** All orders from before the payment window took the oldest one's bound, which a pruned node cannot deny.

**Fix.** Only orders within 60 s share a bound, as K16 says. The bounds are read from the newest to the oldest. After a failed read before the window, the older orders take an earlier known height, so a node that is down delays one read and not all.
Reading an order's own bound only after its lookup has failed was rejected by reasoning: that lookup can take the whole timeout.

**Test.** `testing/regressions/test_bug_947_*`. Without the fix, the later order was unknown.

**Cost** (counted). Two sequential requests for each minute of creation times in a call, instead of two for all orders from before the window.
