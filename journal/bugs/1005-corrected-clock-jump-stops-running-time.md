# Bug 1005: after a corrected clock jump, a synced node refuses every payment

A model tester found it. It is a regression of the fix of [bug 912](912-clock-jump-deletes-pruned-payment-ids.md).

**How it showed.** All clocks were 30 days ahead for 5 blocks. Every node retained 26 hours of heights, and there was no archive.
A node with a replaced disk then answered each payment with `history_incomplete`, and still did 26 simulated hours later.

**Cause.** After the correction, block times are 1 ms apart until the clocks catch up, so the chain's running time nearly stops.
By reading, pruning nodes also delete almost no payment ids meanwhile, and can exceed the size in `docs/operating/storage.md`.

**Fix.** [Rule version 4](../rule-version-4.md) removed the day of payment ids, and so the refusal. Consensus alone prevents a second payment, and a node needs no history to admit an order.
While the block times are 1 ms apart, the floor nearly stops too. `window_limit` then bounds the window.

**Test.** `testing/system/payments/test_admission_after_clock_correction.py`.
