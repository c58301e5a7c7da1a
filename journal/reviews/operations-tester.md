# Spares, rotations, staged changes, reloads and restarts, tried as an operator

A model tester that wrote none of these mechanisms followed the operator guide on separate processes, with stakes of 62/20/11/7. It had read the code too. Each trial ran once.

## What it tried

| Trial | Result |
|---|---|
| Move the needed validator's key to a signer with an empty record | It votes again within 6 s |
| A spare that the signer does not list, and `signer assign` at a stopped node | Refused, with the cause |
| Fail over and back; kill the primary and run the timer's command | The other node votes |
| Rotate the key of a pair, with `prove` | It stays staged until a validator lists the new key, and then the spare votes. **The guide had no procedure,** and did not mention the listing. Both are added |
| Add a validator that is not running, with 47% of the stake | Staged until its node starts |
| Require four implementations while one is down, and restart three nodes meanwhile | It stays staged, and takes effect when the fourth returns |
| Remove a validator, submit too few approvals, change only an address | As documented |
| Reload a program that exits, another implementation's, a correct one, and the same again | As documented |
| Reload with a misspelled table name | **Exit status 0, and nothing was checked.** It is now refused |
| The status of a node that was just demoted | **It said that its program "does not start"** while the check was running. Reworded |
| Restart a validator without a margin | **The guide gave no way.** It now says to assign the spare first |
| A single node loses its signer for over 4 s: killed or unreachable, needed or not | It votes again by itself (`test_signer_outage.py`) |
| The timers while the other validators return from an outage | **The signer moved once** in the existing test, under load: the spare reached a quorum before the primary's next heartbeat. It must now have had one for the whole silence limit |
| `qledger-chaos run maintenance` with 40M accounts | **A failover paused finality for 3.25 s.** [Fixed](../spare-as-observer.md#the-import). Its last two phases were not run at that size, for lack of disk space |

Not fixed: a spare that no validator lists passes the check of `signer assign` while the chain is under 16 blocks ahead of it. It then caught up and voted. One that reaches no peer would stop the validator's votes, by reading.
Not tried: two releases in one network, because only one has this mesh protocol; the systemd units; and separate machines.

## The bugs of the replaced mechanisms

A second model review matched each of the 33 bugs with today's tests and the [fault model](../../docs/concepts/fault-model.md), by the bug files, the lists of changed tests and the tests' names. The old reproductions were not run again.
Unless a row says otherwise, a test is in `testing/system` or `testing/regressions`.

| Mechanism | Bug | Symptom | Test | Remainder in the fault model |
|---|---|---|---|---|
| Standby | 861 | A swap needs the signer | `test_swap_without_the_signer_is_not_reported_*` | "A node without its signer" |
| | 910 | A standby without peers keeps the signer | `test_node_that_reaches_no_quorum_loses_the_signer_once` | |
| | 940 | Its trusted header expires | `test_nodes_take_over_in_turn_*` (a pruned header, not one of 14 days), `test_spare_with_a_wrong_trusted_header_*` | |
| | 961 | An old ledger after rotations | `test_nodes_take_over_in_turn_*`, `test_node_votes_from_a_backup_that_precedes_*` | "A backup from before rule version 4" |
| | 973 | It votes with a wrong header | `test_spare_with_a_wrong_trusted_header_*` | |
| | 1014 | Its evidence waits | The simulator's `test_bug_1014_*` | |
| | 1016 | Its transfers are lost | `test_signer_restarts_and_closed_connections_*`, `test_failovers_under_load_*` | |
| | 1034 | It runs a replaced program | `test_spare_with_the_replaced_program_*` | |
| | 1056 | Its program lacks the new rules | `test_spare_whose_program_lacks_the_new_rules_*`. `upgrade` does not wait for a spare, but the assignment is refused | |
| | 1076 | It finds no peer | `test_nodes_take_over_in_turn_*`, `test_spares_of_all_validators_meet_*` | "Two promoted spares" |
| | 1084 | A peer directs its connections | None: address discovery and its messages are deleted | |
| | 1093 | It keeps the signer after a swap | `test_node_that_reaches_no_quorum_loses_the_signer_once` | |
| | 1165 | Only it has the newest blocks | `test_chain_resumes_while_only_a_demoted_node_*` | |
| Cleared lanes | 998 | A copied backlog expires | `test_backlog_of_a_halt_settles_once_after_a_rotation` | |
| | 1015 | An executed lane is resubmitted | `test_returning_holder_resubmits_nothing` | |
| | 1090 | A removed validator's transfers | `test_removed_validator_stops_answering_pending` | "A `pending` transaction" |
| | 1106 | A third copy of a backlog | `test_backlog_of_a_halt_settles_once_after_a_rotation` | |
| | 1116 | Two rotations lose transfers | `test_batches_of_the_only_holder_settle_after_rotations` | |
| No burst pool | 1067 | Forwards delay every lane | The registry's `test_bug_1067_rule_version_4_implies_the_burst_pool` | |
| | 1113 | A flood during a halt | `test_bug_1113_*` | |
| Predicted readiness | 703 | A rotation's pause, and swaps | `test_rotation_of_a_needed_validator_*`, all of `test_swap_margin.py` | "Swaps can lower that margin" |
| | 920 | A needed validator has failed | `test_change_of_a_halt_waits_*` | "That a ready validator stays up" |
| | 955 | A reconnection counts as readiness | `test_change_of_a_halt_waits_*`, the registry's `forged_stale_or_foreign_signature_does_not_count` | |
| | 957 | A change waits behind another | `test_later_change_supersedes_a_staged_one` | |
| | 1128 | Commands read the previous membership | `test_commands_after_change.py` | |
| Inferred programs and health | 926 | Memory outside the limit | The three `test_bug_926_*`. Kernel buffers: [checked by hand](../bugs/1095-cross-check-takes-cpu-of-primary.md) | "A faulty executor, in a container" |
| | 952 | A replaced disk reverts a program | `test_patch_outlasts_a_replaced_disk` | |
| | 1026 | A correct build is contradicted | `test_implementation_that_the_certificate_omits_*`, `test_patched_build_is_not_contradicted_*` | |
| | 1069 | A backup restores a program | `test_restored_backup_runs_the_current_program` | |
| | 1075 | A disk loss reverts a swap | `test_announced_swap_survives_a_disk_loss` | "An unrecorded swap can be lost" |
| | 1095 | A cross-check takes the CPU | `test_executor_cpu_share.py`. Control groups: [checked by hand](../bugs/1095-cross-check-takes-cpu-of-primary.md) | "A faulty executor, in a container" |
| | 1164 | A swap promotes a faulty cross-check | `test_standing_swap_selects_a_cross_check_that_commits`, `test_node_keeps_its_primary_while_the_named_target_hangs` | |
| | 1166 | It selects a hung one | `test_default_swap_avoids_a_hung_cross_check` | |

The review also removed two outdated sentences of the fault model, which still called 920 and 1014 known issues.

## Size

Net lines of the commits that replaced each mechanism, outside `tests/` directories. The node is every crate but the commands, tools and clients.

| Area | Commits | Node | Commands and clients |
|---|---|--:|--:|
| Spare | 08aaa76f | -251 | +15 |
| Kept lane | 1e2d6777 | -120 | 0 |
| Staged changes | 99093835, 06d08cc4, d7e5aca0 | +24 | -8 |
| Programs and health | 9675cb3b | +68 | -69 |
| This review's fixes | | +181 | -3 |

The deleted congestion rule is not counted. So the node is about 100 lines smaller over all four areas, but not in each. The 62 lines that migrate `programs.json` must stay while c2c08686's data must open.
One unused function of the standby was found and deleted.

The rules did not become fewer. The signer has 16 numbered rules instead of 13, swaps 8 instead of 7, and the mesh 26 instead of 27; consensus gained C34. Those three pages have about 4,670 words instead of 4,454.
