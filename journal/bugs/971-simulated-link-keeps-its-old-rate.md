# Bug 971: the simulator delivers queued messages at a link's previous rate

The simulator test `slow_link_does_not_delay_other_batches` found it: `max_batch_wait_ms` was 104, against a limit of 100.

**How it showed.** Seed 0 gave 58 ms before fa46397a and 104 ms with it. That commit only changed the schedule: 470c5195 exceeded the limit on 5 of 12 seeds.
The slow link was restored at 20 s and the load ended at 27 s, but in the seven failing seeds every wait over the limit began between 71 and 76 s.

**Cause.** `set_link_rate` said that queued bytes move at the new rate, but it changed only the time from which the link was free. Deliveries that were already scheduled
kept their times, and each connection delivers in order. So the restored link stayed blocked for 50 s, while the model let its node send at 150 MB/s.
Everything sent meanwhile then arrived at once, and occupied the receivers' message cores for about a second.
In seed 0, that delayed the proposal of height 712 past its round. Node 4 received it at 71,965 ms and the next round's at 72,038 ms, and held the latter's
batches of lane 0 at 72,069 ms. No real link stays slow for its queued bytes while it accepts new ones at full speed.

**Fix.** A rate change reschedules the bulk messages in the node's uplink and downlink queues, in order, and within each connection's window.
The backlog now arrives during the load. No product code changed, and no test's limits, timing, workload or seed.

| Simulated, the test's scenario | Seeds | Over the limit | Highest `max_batch_wait_ms` | `faulty_p99_ms` | Highest `window_p99_ms` |
|---|---|---|---|---|---|
| 470c5195 | 0 to 11 | 5 | 282 | 46 to 59 s | 242 |
| Before | 0 to 23 | 7 | 226 | 41 to 58 s | 238 |
| After | 0 to 23 | 0 | 63 | 12 to 13 s | 259 |

**Options.** Measuring the wait per round would pass seed 0, but weakens the test and leaves the model wrong, so it was not tried.

**Cost.** None for the product. Seeds with a limited link have new schedules.

**Test.** `test_bug_971_*` in `testing/simulator/tests/lane_latency.rs`.
