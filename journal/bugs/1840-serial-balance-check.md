# Bug 1840: the benchmark's balance check fails over a long round trip

**How it showed** (measured). With a round trip of 200 ms, `block_follower_keeps_up_through_a_long_round_trip` took 31 s, and on a busy machine it read only 59 of 64 balances within the check's 30 s.

**Cause.** The check read the accounts serially, at two round trips each. The full sample of 256 accounts therefore exceeded the timeout from a round trip of 60 ms (extrapolated).

| Option | Verdict |
|---|---|
| A longer timeout | Rejected. The check would still take minutes across continents |
| **16 concurrent reads** | Chosen |

**Test.** `block_follower_keeps_up_through_a_long_round_trip` in `crates/tools/load/tests/bench/main.rs`.
