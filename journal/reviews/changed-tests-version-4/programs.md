# Changed tests: executor programs and health

The new files are in `testing/system/governance`. Every `swap --program` became an edit of `[executors]` and a reload, also in the chaos harness, `operations/swap.rs`, `test_health.py`, `test_upgrade.py`,
`test_operator_scenario.py` and the tests of bugs 883, 896, 920 and 1123.

| Former test | Now | Difference |
|---|---|---|
| 608, 807, 879, 952 | `test_executor_programs.py` | 952 is no expected failure any more |
| 609 | `test_removed_table_returns_to_the_built_in_program` | No second source of programs exists, so it removes the table by a reload |
| 1069, both cases | `test_restored_backup_runs_the_current_program` | The manual step is gone, so only the case without it remains |
| 610 | `test_contradiction_belongs_to_one_build` | It also returns to the faulty build under another name |
| 1026, 1075, 1130, 1164 | `test_executor_health.py` | No expected failures. 1075 also restarts the peers. The hung execution of 1164 swaps through other validators' nodes, and must succeed |
| 1049 | `test_wrong_result_with_q2_contradicts_the_replaced_primary` | Each faulty implementation must be listed by the node that ran it, instead of both by node 0 |
| 1166, both cases | `test_default_swap_avoids_a_hung_cross_check` | It swaps before the import's first timeout, and keeps the harder case without the validator's node |
| 1011 | `test_executor_patch_time.py` | None |
| 1032 | `test_unconfirmed_swap.py` | Its step with `--program` is gone |
| 926 | `test_executor_cannot_map_shared_anonymous_memory` | The mapping is refused, instead of the executor being killed |
| 1095 | Deleted | It was an expected failure. The limit is in the fault model, and is not fixed |
| The unit tests of `programs.json` | `test_start_prints_the_table_for_a_program_of_an_earlier_release` | The file is only migrated |
| 860, the upgrade node by node from 04284e4 | `network/src/tests/versions.rs` | It was an expected failure, and that upgrade still needs a simultaneous restart. The new test covers later releases, in the network crate only |
