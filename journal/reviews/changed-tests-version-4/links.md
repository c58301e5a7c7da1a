# Changed tests: partial network failures

| Test | Change | Why |
|---|---|---|
| `test_bug_1386_*` and `byzantine_collectors_cost_at_most_one_block` in `testing/simulator/tests/collectors.rs` | They require no failed round above height 2, instead of as many failed rounds as a run with honest collectors. The first runs seeds 0 and 7, and the second now also checks its seed 1 with all collectors Byzantine | At heights 1 and 2 a new network fails 4 to 7 rounds, depending on the schedule, also without a fault. That difference could both fail the test and hide a later failure. Seeds 0 and 7 had three and five later failures before the fix |
| Every test of `max_batch_wait_ms` | Stricter: a wait that ends with a block fetch counts | [Bug 979](../../bugs/979-withheld-lane-keeps-a-validator-from-voting.md) |
| The tests of bugs 979, 1058, 1132, 1146 and 1387 | No longer expected to fail. Nothing else changed | The bugs are fixed |
