# Bug 1860: the benchmark did not resend a refused row while blocks were large

**How it showed.** On 20 machines at 100,000 transfers/s, p99 was 0.9 s, but two of four benchmarks had rows of the first 5 s that took 132 s and 107 s.

**Cause.** The benchmark stops tracking a submission when it sends a marked copy, and took the copy's refusal to mean that the original is pending. If the original was refused too,
no node had the row. It was then resent only after a block that was not full. "Full" meant over 7/8 of one height's share of `window_limit`, which the burst pool lets blocks exceed for minutes.

The cause was found by reading and is reproduced on a simulated clock. The run has no record per row. In its logs, the 132 s end at the first block with under 9,800 receipts since the first second,
which is the threshold of the default rules with 50 ms blocks. The 107 s end at no such block; an early hedge at a slow node would explain that. The run was not repeated.

The Rust client and the Python SDK are not affected: they track every attempt, repeat a failed one after the backoff, and do not read block sizes.

**Fix.** A refused copy is late by K10 alone. Full blocks delay any other hedge by 5 s at most.

**Tests.** `row_is_resent_when_its_original_and_its_copy_are_rate_limited` and `full_blocks_delay_the_resend_of_a_pending_row_by_five_seconds` in `crates/tools/load/src/bench/dispatcher/tests.rs`.
