# Bug 403: full blocks are never fetched over a limited link

A model tester found it on 04284e4. A node behind 200 Mbit/s received 1.9 GB and stored no full block.

**Cause.** Up to 24 transfers of 45 MB shared the link, and one timeout of 10 s covered all ranges of a block.

**Fix.** Each range has its own timeout. Transfers share a budget of 48 MiB in the order of their requests, slow ones leave it, and a commit cancels those of its height (Y13). The state sync's probe and the backfill use the same function. Priority by height was rejected by argument: a repeated request would start just as the first one ends.

**Test.** `test_bug_403_*` in `crates/node/sync/tests/sync/block_ranges.rs` and `testing/system/sync/test_catch_up_over_slow_link.py`. The original case failed again with the programs of 04284e4.

**Cost.** A peer that stalls a full block delays its next transfer by 3 s instead of 1 s. One that sends slowly can keep a request for about 90 s instead of 10 s (both calculated).

## At full size

Measured on 1853e05, one run of each case: 4 validators, 40M accounts, 1 s blocks, and 300 s of Zipf load at 15,000 transfers/s. Validator 3 had its own network namespace,
behind `tc htb` at 200 Mbit/s in each direction, without added delay. Validators 2 and 3 were killed for 180 s, and the quorum then needed validator 3.
The data was on tmpfs, the 18 cores were shared with builds, and `warm_cross_checks` was off to save memory.

| Validator 3 returns | From its start to finality | Until under 40,000 are pending | Received until then | Peak of files and anonymous memory, in all |
|---|--:|--:|--:|--:|
| To the backlog of 2.7M transfers | 11 s | 31 s | 0.7 GB | 27.9 GB |
| After validator 2 has drained that backlog and was killed again, so it must fetch the full blocks | 37 s | 67 s | 1.7 GB | 28.7 GB |

In each run all 4,500,000 transfers settled, each with its own receipt, and the checks of `bench` passed on validators 0 and 1.
In the second, two blocks took 7 and 16 s after finality had resumed. The link was saturated and backfill was running, which probably delayed their batches.
