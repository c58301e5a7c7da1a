# Bug 3088: a longer block interval discards the pending transfers

A model tester found it on c2c08686: after a change from 250 to 1,000 ms, admitted transfers never executed, and a resend got `expiry_too_far`.

**Cause.** A body had an expiry height. Its limit was the lifetime divided by the block interval, and execution skipped a body above it.

**Fix.** [Rule version 4](../rule-version-4.md) (38d78ad4) had ended it: a body has a creation time, and the lifetime is a time (V40). In one run of the unchanged script, all 1,315 admitted transfers settled (measured).
A shorter `max_lifetime_ms` still expires the orders that are older than it, but each gets a proof of absence.

**Test.** `testing/system/governance/test_longer_block_interval.py`.

**Cost.** None.
