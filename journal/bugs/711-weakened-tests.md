# Bug 711: Fault tests were weakened after they failed, and some fixes had no test

The project's reviews listed them on 04284e4. A model that wrote none of the changes restored them, and reviewed each test that has changed since.
The product passes each test below. "Seen to fail" means with the mechanism disabled, or on 04284e4.

| Weakened or missing | Now |
|---|---|
| A light member's latency beside an overload | The first version, with 15,000/s and twice the usual median, is an extended test. The ratios were 1.38, 1.53 and 1.45 (measured once each) |
| The client's limit on concurrent lookups | `client_lookup_limit.rs`. Seen to fail with 199 lookups, once the limit of bug 819 was disabled too |
| `split-equivocation` loses relayed blocks | The case `relayed` loses none. It requires the evidence and no fork, but no split |
| Timed scenarios run in shared memory | An extended test runs all five on the disk, and passed once. `testing/system/storage/test_sync_count_on_critical_path.py` counts the syncs of a block and of a transfer |
| No races just after an upgrade; no `pay --cancel` or group of several senders | `test_no_race_debits_an_order_twice_just_after_the_upgrade`. The test of bug 211 covers `group submit` of expired bytes |
| A busy loop extends the mesh's liveness limits | Only a wait for a core counts |
| A closed session's messages | Tests of the sender's queue and of the receiver's |
| `sync_response` skips the range prefix | It decodes through `request_block_bytes`. It ran for only 15 s, without coverage |

Fixes since 04284e4 had weakened these:

| Test | Now |
|---|---|
| The fence in `row_races.py` | A mock of 04284e4's `pay` races each retry and correction. All four cases were seen to fail |
| A second correction of a closed row | A test in `pay_copies.rs`, seen to fail |
| The audit's resumption from S3; the evidence backfill; a settlement after a cancel; freezes of one direction | Restored |
| Bug 325 on real nodes | Restored as an extended test, seen to fail |
| Bugs 101 and 502, whose scripts no longer reach their trigger | Tests on real nodes with blocks from before an upgrade, seen to fail |

`test_api_overload.py` took the first admission as the start of a file's rows. `pay` now sends a marker for every sender, and with a million rows
it then spends 14 s mostly in `pair_rows` (measured once). The test waits for the rows, with the same assertions.

These checks were too wide or missing:

| Check | Now |
|---|---|
| Fuzzing detected no leaks | It does, with two suppressions for exiting rayon workers. Only `executors` has run since, for 300 s |
| The history checker accepted every `backlog_full` | It needs a cause. A doctored history fails. Four recorded histories had no such refusal |
| The history checker ignored a command's `view` | It is compared with the chain, also beside a nested cancel. 507 views of two real runs passed |
| `sdk_gateways.py` accepted any share of unknown outcomes | At most a tenth of the payments. One run had none in 2,747 |
| The refusal's text at the peer limit | `the_refusal_at_the_peer_limit_names_the_setting` |
| `bench` added a failed group's legs to the next group's first leg | Receipts do not mark a group's start, so it reads such a block's bodies, which the receipts' ids commit to. If no node supplies them, it still gives that leg the larger sum. One more download for each such block (counted). `test_bug_711_*` in `balances.rs` and `testing/system/deployment/test_bench_of_failed_groups.py` and `testing/system/storage/test_sync_count_on_critical_path.py` |
| The repetition in `lost-batches` had never run | In a build whose first attempt started no quorum, `lost-log` repeated its injection twice, and passed (one run) |

**Not restored.** An executor's limit per hash stays at the specification's 44 bytes. It was once 40, which the executors miss.
In three runs, a hash added 32 to 39 bytes in the replay window, and 38 to 47 in the payment window, fixed memory included (measured).
All passed with 40, but only through the allowance of 32 MiB, which is 8 bytes per hash. The worst run had 1.3 bytes left, and that executor varied by 3.3.
