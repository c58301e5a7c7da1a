# Changed fault tests: rotations and membership changes

The new process tests are in `testing/system/governance`.

## A rotation keeps its lane

| Old test | Now | Reason |
|---|---|---|
| 420 (halt), 998, 1106 | `test_backlog_of_a_halt_settles_once_after_a_rotation` | One scenario. The extended case has the largest backlog (a full burst pool) and the lowest block limit (30) of the three |
| 420 (load) | `test_rotation_under_load_keeps_pending_transfers` | Moved |
| 998 (deferred copies), 1012, 1013, 1055, 1116 | `test_batches_of_the_only_holder_settle_after_rotations`, `test_batches_settle_after_their_holder_has_caught_up_as_an_observer` | The same procedures, with 100 transfers. Nothing is copied, so the assertions about copies are gone |
| 1013 (second restart), 1123 | `test_batches_survive_a_crash_of_the_rotated_owner_in_a_halt` | The same faults: a crash in a halt, and a clock that is 60 s ahead |
| 1015 | `test_returning_holder_resubmits_nothing` | Moved, and no longer an expected failure |
| 1090 | `test_removed_validator_stops_answering_pending` | The loss is inherent. The test asserts the refusal, and that a resend settles |
| 1124, 1125, the three `test_bug_857_*` of `lost_backlogs.rs`, `only_units_with_an_open_order_are_executable` | Four tests in `lost_backlogs.rs`, `test_node_without_batches_continues_the_lane_that_it_gains` | Successors, claims and the filter of copies no longer exist |
| 322, 1010 | `test_removed_lane_retention.py`, `test_lane_gap_backlog.py` | Moved |
| The simulator's `test_bug_1183_*` | The same seed, expected to pass | It was an expected failure, and stopped failing with the changes of version 4. The bug was fixed later, and a unit test of the replica forces its cause |

## Staged changes

A change that was refused now stays staged. Each test asserts that, and that finality continues.

| Old test | Now | Reason |
|---|---|---|
| 406, 876, 889 (joiners) | `test_needed_joiner_is_added_only_if_it_can_vote` | The same faults. The change is staged before the joiner starts, which also covers its first blocks |
| 606, 889 (validators) | `test_validator_with_a_wrong_clock_is_not_ready`, `test_own_blocks_do_not_confirm_*` | `ready_nodes` is gone, so they stage a change that needs that validator |
| 607 | `test_upgrade_waits_for_cross_checks_that_are_not_running` | The upgrade stays staged. No validator is named, because each has signed |
| 920, and 920, 955 and 957 of `pending_changes.rs` | `test_change_of_a_halt_waits_*`, `test_later_change_supersedes_a_staged_one`, `registry/tests/staging.rs` | Proposers withhold nothing, and the check is a block rule |
| 703 (two rotation tests), 1018, 1060 | `test_rotation_of_a_needed_validator_pauses_finality_only_on_request` | There is no pause to warn of |
| 703 (swaps), 704, 871, 951, 1105, 1128 | `test_swap_margin.py`, `test_staged_changes.py`, `test_commands_after_change.py` | Moved. 1128 is no longer an expected failure, and its two controls that waited for the slow node are gone |
| 945 (change), `crates/cli/tests/governance.rs` | In place | Staged instead of refused |
| The two quorum tests of `admission.rs` | `registry/tests/staging.rs` | The check moved |
| Tests that rotate a needed key on one node | Unchanged, with `submit --validator-key` | They keep their pause |
| The simulator's joiner | Submitted at once, and only under rule version 4 | The staging is under test. Under earlier rules nothing checks a joiner any more, and seed 100000173 halted there. With permanent faults, a run may end with a staged action |
