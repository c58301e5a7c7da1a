# Tests changed since 61662d13

A model tester who wrote none of these changes read `git diff 61662d13 c62de4fb`, and built and ran nothing. Every verdict is by reading.
Of the rewritten coordinator of `faulty-node` it read only the removed lines. No test file was deleted.

## Weaker

| Test | Change | No longer caught |
|---|---|---|
| `test_stream_over_distant_link.py` (bug 821) | `get_height() - next(heights)` reads the chain's height before the 30 s of streaming | **Any lag: the assertion always held.** It now has the form that this review proposed: an event after those 30 s must be within 60 blocks of the chain |
| `--ignore-speed-goals` in `maintenance`, `standing-swap`, `overload` and `withheld-batches` | CI only records the four values. The extended test checks them | In CI: a pause of finality above 3 s, a late standing swap, slow refusals, and a transfer that misses more than one block. The scenarios' timeouts and safety checks remain. `lane_latency.rs` checks the last value in the simulator, and `withheld-batches` now requires every receipt without a resend |
| The chaos checker, `read_from_chain`, `lag_refusals.py` and `wait_for_answer` | A read is repeated after `syncing`, `partitioned` or `height_not_reached`, for 120 s in Rust and 300 s in Python | A healthy node that gives these refusals wrongly but temporarily. A permanent refusal still fails, every answer is still compared, and `overloaded` and `unhealthy` are not repeated |
| `count_successes` in `tls_api.py` | Such a refusal counts as a success | In two HTTP/2 tests, a burst that makes the node refuse every read. They still detect resets and closed connections, which is their subject |
| The clock of the API's tests and of one mesh test (`clock.rs`) | A delay of the test's thread counts as at most 4 ms | A blocking call on the runtime thread, which no longer expires a timeout |
| `queued_statements_delay_no_other_request` | Fewer than 60 of 64 statements may be answered first, instead of 32. The clock is frozen | A request that waits for half to 93% of the queue. One that shares the statements' worker still waits for all 64, and fails |
| `long-halt` | It waits up to 120 s more for the backlog's minimum | Slow admission during a halt. The memory limit is still checked at that backlog |
| `retention`, `dispute.rs` and `shared-bug` | They wait for `missing_blocks` and the halt's cause, instead of reading them once | A value that is late by under a minute |
| The remote signer's unit tests | They replace the production timeouts | A wrong constant, except in the test of bug 874. Replacement after silence has a new test |
| `LagMeter` in the mesh's liveness tests | A second thread also adds its lag, so one delay can count twice | Only on a loaded machine: a timeout that is late by as much as the lag |
| `test_hung_node_is_not_shown_as_live` | 30 s instead of 5 s | A status page that shows a hung node as live for up to 30 s |
| `test_faster_node_becomes_preferred` | 60 s instead of 5 s | A slow change of the preferred node |
| `test_released_network_activates_the_newest_rule_version` | `transaction_count` must equal the block's list, instead of 1 | A needless copy of a transaction |
| Rust and Python tests of a transfer directly after `qledger upgrade` | They first read a balance | That transfer can exit 1 with the old rule version. The race is in the product, and only the tests changed (bug 1950) |
| `.ci/run` | The installation routes build at optimization level 1, without LTO | A failure of those routes that needs full optimization |

## As strict, or stricter

| Test | Verdict |
|---|---|
| The history checker's 100 ms clock allowance, and `prune` events | Stricter. They apply only to histories of separate machines, which had no fault log and so skipped these checks. A local history has an allowance of 0 |
| `restart_delay_ms = 0` in both harnesses, the recovery guide and `node_process.rs`; 1 s in the simulator | Stricter. The harness's wait for the next second, which hid bug 1910, is deleted. `restart_time.rs` checks the default on a virtual clock, and a system test checks 5 s. Only an extended test runs the default on processes |
| The tests of the client state's lock (0fb5f789) | A replacement for a withdrawn mechanism. The stopped and the forked writer remain, now within a write. `test_forked_child_does_not_keep_the_state_lock` has no subject left |
| `split-equivocation` | At most 4 honest blocks precede the evidence, instead of 5 of any proposer. That is the promise: a Byzantine proposer can always omit it |
| `block_follower_keeps_up_through_a_long_round_trip` | A lag under 80 blocks (4 s) replaces a p99 under 5 s, and every row must settle |
| `light_member_overtakes_large_requests_and_their_excess_is_refused` | Stricter: exact counts, and an exact position |
| Longer timeouts of calls that must fail (SDK, `operations`), and of waits (mesh, node, Prometheus) | As strict: none was an asserted time. The mesh's handshake timeout can no longer close a connection for the test |
| The gateway's recovery tests | A replacement: the refusal of new ids became fences, whose entries are asserted. The lost journal's case is back |
| The tests of bugs 2040 to 2043 (a26d5d1a) | Stricter: the expected failures are removed, and two tests assert the exact outcome |
| `gateway-day`, the SDK's lying nodes, `faulty-node`, the guard's vectors, `check_defects.py`, the simulator's checker | Stricter: restored or new assertions |
| The benchmark's mock, the sync tests, the executors' scripts, `node_process.rs`, `test_health.py`, `test_spare_transfers.py`, `test_order_repeats.py` | As strict: they fix an order of events, and keep their assertions |

## The deleted lock

It is safe for c2c08686, whose writers took only a shared lock and already used the protocol of K2.
A client of 04284e4 or earlier that writes the same directory at the same moment can now replace the head with a lower verified one. That weakens the detection of a fork for those blocks, and changes no receipt.
On Windows the lock was exclusive, so the SDK now relies on K2 alone there, which no test runs.

## Product changes

The tester also read 78e9d3f6, 07b75630, b179fc2c, 5097665d, 1d388203, bd7cc2e9, 29a7aef8 and aa304705, and found no loss, second payment, wrong answer or halt.
Two costs, not measured: `restart propose --source STORE` reads every pack down to 1,024 blocks below the lowest listed head, so one old node makes it read most of the store.
And it prints the block below each gap of a store as a head, which can need a `--discard`. Such a head is written to the manifest only if it is above the base or proved to differ from it.
