# Bug 3021: after an overload, nodes admit transfers that must expire

A model tester found it on c2c08686: after ten times the sustained rate, over 800 blocks executed nothing, and 95,000 admitted transfers expired.

**Cause.** A request left its window after four latency limits without a receipt, so every flow kept adding 7,500/s, whatever was finalized.

**Fix.** [The limit by own receipts](../overload.md) (D5, in 38d78ad4) had ended it. In one run of the ported script on a busy machine, the backlog stayed below 70,000 once the pool was empty,
no interval executed nothing, and all 71,936 sampled transfers settled (measured).

One timer remained: D5 forgot all backlogs after four target delays without a receipt, which a lane of expired transfers or copies causes. With [bug 3020](3020-resends-sustain-overload.md) it now keeps what is still queued.

**Test.** `test_bug_3021_queued_requests_limit_their_flow_until_the_lane_has_passed_them`. `twice_the_capacity_keeps_the_rate_and_ends_within_5_seconds_at_any_size` covers the limit itself.

**Limit** (by calculation). A halt admits up to `backlog_limit`, whatever the pool holds. With an empty pool that takes one lifetime to settle, so its end can expire.
