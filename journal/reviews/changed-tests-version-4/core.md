# Changed tests: state, executor host, registry, lanes and simulator

| Test | Change | Reason |
|---|---|---|
| mempool `test_bug_1067_lane_without_a_burst_pool_*`, `test_bug_1067_simultaneous_forwards_*` (an expected failure) | Deleted | The congestion rule for chains without a pool is gone. Registry `test_bug_1067_rule_version_4_implies_the_burst_pool` shows that a chain that admits transactions has a pool |
| mempool `test_bug_710_lane_is_congested_*` | Lost its case without a pool | The same |
| mempool `batch_without_a_parent_is_dropped_*` | Expects the drop when the floor passes the batch's arrival, and none in 10,000 heights before | Transactions no longer expire by height |
| registry `full_blocks_stay_within_the_window_limit_*`, `shorter_blocks_keep_*`, `initial_rules_*`; state `invariants.rs` | Name rule version 3, which was the default | They test its rules. New tests cover version 4 |
| The simulator's random seeds | 10% start under version 3, beside the 10% under version 1, with the same random draws. Both upgrade to version 4. Clients stop waiting for the transactions that were pending at that upgrade | Version 4 skips every earlier body. Each later order must still get its receipt |
| `test_bug_1113_*` | Upgrades the chain before the flood, and is no expected failure | A node admits nothing before the upgrade. The genesis without a pool is now edited, and needs no earlier release |
| `test_bug_1005_*` | Signs an order of the nodes' corrected time, and is no expected failure. The clock schedule and the timeouts are unchanged | The refusal is gone |
