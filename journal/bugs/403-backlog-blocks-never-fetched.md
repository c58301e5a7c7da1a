# Bug 403: full blocks are never fetched over a limited link

A model tester found it on 04284e4. A node behind 200 Mbit/s received 1.9 GB and stored no full block.

**Cause.** Up to 24 transfers of 45 MB shared the link, and one timeout of 10 s covered all ranges of a block.

**Fix.** Each range has its own timeout. Transfers share a budget of 48 MiB in the order of their requests, slow ones leave it, and a commit cancels those of its height (Y13). The state sync's probe and the backfill use the same function. Priority by height was rejected by argument: a repeated request would start just as the first one ends.

**Test.** `test_bug_403_*` in `crates/sync/tests/sync/block_ranges.rs` and `testing/regressions`. The original case failed again with the programs of 04284e4.

**Cost.** A peer that stalls a full block delays its next transfer by 3 s instead of 1 s. One that sends slowly can keep a request for about 90 s instead of 10 s (both calculated).
