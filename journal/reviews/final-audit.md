# The replaced mechanisms: their bugs and their size

A model that wrote none of the code compared each bug of c2c08686's recovery and operations with the tests and the [fault model](../../docs/concepts/fault-model.md) of bd3a7a7b.
It read bug files, test names and some tests, and ran nothing. [The operations review](operations-tester.md#the-bugs-of-the-replaced-mechanisms) has the 33 bugs of the spare, lanes, staged changes and executor programs. Their tests still exist, and that of 1113 is now in `test_lane_flood.py`.

## Forks, restores and ancestry

A test is in `testing/system` unless it is a Rust one. CI does not run an *extended* test.

| Bugs | Test | Remainder in the fault model |
|---|---|---|
| 1201 | `test_archived_payment_survives_the_restore_of_plain_copies`, `disaster-recovery` | Blocks that no copy has |
| 416, 919, 943 | The Rust tests `test_bug_416_*`, `test_bug_919_*` and `test_bug_943_*` | Under rule versions 1 and 2, a rejoin can still convict |
| 963 | `test_nodes_that_miss_the_manifest_*` | |
| 1030, 1048, 1133, 1152, 1173 | `test_restored_validators_*`, `test_client_is_told_of_a_lost_payment_*` | 1030: a holder that nobody reaches |
| 1153 | `test_no_manifest_ignores_an_observer_*` | |
| 1081, 1082, 1111 | `test_disk_losses_after_a_restart_*` | |
| 1174 | `test_spare_that_missed_the_restart_*` | |
| 422 | `test_rolled_back_quorum_of_an_old_membership_*`, `test_rolled_back_minority_*` | A rollback without a store or a remote signer |
| 942 | `test_state_sync_across_fork.py` | A block from before rule version 4, also in the next four rows |
| 1037 | `test_archive_below_gap.py` | |
| 1141 | `test_verify_refuses_a_pruned_receipt_*` | |
| 1160, 1178 | `test_running_client_does_not_follow_*`, `test_concurrent_processes_*` | |
| 1184 | `test_contradiction_in_halt.py` (extended) | |
| 1077, 1182 | `test_idle_client_with_a_pruned_trusted_header_reads` | A trusted header whose block no node serves |
| 1180 | `test_first_verify_with_a_trusted_header_*` (extended) | |
| 1086 | `test_fork_detection_with_slow_node.py` | A survey waits for a slow node |
| 1136 | `test_honest_node_after_outage.py` (extended), `test_trusted_header_excludes_*` | A lying majority and no later header |

## Deployment

| Bug | Test |
|---|---|
| 319, a bad sector | `test_start_with_bad_sector.py` |
| 1185, the status during a stalled commit | `test_first_status_request_reports_a_stalled_commit` |
| 1205, the status names no absent validator | `test_halt_report_names_the_absent_validator` |
| 1206, a bucket that demands checksums or session tokens | `test_locked_bucket.py`, with a mock. The 403 of a cold object has code, but no test |
| 1207, a self-signed certificate; 1208, `https_proxy` | `test_client_connections.py` |

## Two remainders that are choices

- **961 with a backup from before rule version 4,** and the other limits of those blocks. No proof exists, but a root that the operators sign would link them. [That was rejected](../accumulator.md), and is not impossible.
- **1095 without a control group.** Reserved cores would bound a cross-check's CPU time, at the cost of [slowing a correct one](../executor-resources.md).

The fault model now says both.

## Size

Counted: non-blank lines with comments, without test modules. Files are classified whole, so they include other features' changes, such as the guard's in `node/src/signer` and partial states in `replica/src/execution`.
[The net lines of the replacing commits alone](operations-tester.md#size) are about 100 fewer than before.

| Area | Files | c2c08686 | bd3a7a7b |
|---|---|--:|--:|
| Spare | The mesh's `discovery.rs`; the node's `signer/` without `memberships.rs`, `standby.rs`, `handover.rs` and `spare_executor.rs`; `replica/signer.rs`; the signer's `host.rs` | 1,163 | 1,194 |
| Lanes and the burst pool | The `mempool` crate, and the replica's `mempool` modules | 3,549 | 3,608 |
| Staged changes | The registry's `admission.rs`, `operation.rs` and `block.rs`; each `staging.rs`; the replica's `availability.rs` and `evidence.rs`; the API's `readiness.rs` | 1,079 | 1,275 |
| Programs and health | The node's `programs.rs`, `program_check.rs` and `legacy_programs.rs`; the replica's `execution` modules and `replica/swaps.rs` | 1,462 | 1,667 |
| **Sum** | | **7,253** | **7,744** |
| Numbered rules | The signer's (13 and 16), swaps (7 and 8), the mesh (27 and 26) and consensus (32 and 34) | **79** | **84** |

So the goal of fewer lines and rules is missed in each area's files.
