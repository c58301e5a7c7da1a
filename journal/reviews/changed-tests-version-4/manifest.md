# Changed tests of forks and restarts

The [restart manifest](../../restart-manifest.md) replaced `resolved_fork_height`, `abandon-block` and a whole quorum's `rejoin`.
`fork.py` and `loss.py` are `testing/system/recovery/test_restart_after_*.py`.

## Deleted with their mechanism

| Tests of bugs | The user's scenario | What covers it |
|---|---|---|
| 418, 878, 943, 1175 | The shorter branch is kept, and nobody is convicted | `fork.py::test_shorter_branch_…`, model check |
| 894, 963, 995, 1009, 1083, 1169 | A backup, observer or validator of the discarded branch returns. The slow clock of 1083 and the store wait of 1169 belonged to F7's heuristics | `fork.py::test_nodes_that_miss_the_manifest_…` |
| 994 (both files), 1019, 1030, 1031, 1048, 1133, 1153 | Only an observer or a rotated validator has the kept blocks, also pruned | `loss.py::test_restored_validators_continue_…`, `…_wait_for_a_manifest_…` |
| 1030 with the holder down (an expected failure) | Inherent, and in the fault model | `loss.py::test_client_is_told_…` asserts that the loss is reported |
| 1147, 1152, 1173 | A node with later blocks runs during a restore | `loss.py::test_client_is_told_…`, `test_restored_validators_continue_…` |
| 417, 858, 859 | A locked or final block is lost, and signers are ahead | `loss.py::test_blocks_that_only_the_signers_have_seen_…`, `lost-batches` |
| 1081, 1082, 1111 | Disks are lost after a resolved fork | `loss.py::test_disk_losses_after_a_restart_…` |
| 964, 1174, the standby of 1081 | A failover or a swap after a restart | `loss.py::test_standby_that_missed_the_restart_…` |
| 422 without a remedy (an expected failure) | Inherent, and in the fault model | Its two remedies remain. `build_fork` is that rollback |
| 940 with `resolved_fork_height` | | The case with `trusted_header` remains |
| Replica: 963 (block sync), 1080, 892, and two of 872. Signer: 858, 859 | F7, F8, the idle-round counter and `abandon-block` | `signing_rules/restarts.rs`, `test_bug_919_no_permit_…` |

## Changed

| Tests | Change |
|---|---|
| 809, 835, 900, 929, 942, 965, 997, 999, 1023, 1039, 1040, 1098, 1117, 1139, `forked_nodes_stop_when_…` | Their setup resolves the fork with a manifest |
| 308, 422, 985, 1022, 1100, 1121, 1163, `build_fork`, `cause_double_proposal`, `test_two_certified_blocks_…` | A copied quorum no longer votes (F10), so their setup rolls disks back undetectably |
| 416 with a whole quorum | It needs a manifest, and is no longer an expected failure |
| `copied-disks`, `lost-batches`, `disaster-recovery`, `start_restored_validators` | The operators sign a manifest. The checks before it are unchanged |
| Signer: `restored_validators_confirm_…`, `only_the_own_operators_current_permit_…` | Their restored validators no longer form a quorum, so the permit is tested at the end of an abstention. `restored_quorum_resumes_neither_…` asserts that a quorum waits |
| Replica: 416, 418, 867, 872, 878, 919, 943, and the resolved fork of `fork_detector` | They boot with a manifest instead of the setting, or assert F10 |
| Simulator | A destroyed locked block was an accepted halt. Its operators now sign a manifest, and progress is required |
| Simulator: the pinned seed of 1183, an expected failure | Its schedule changed, so it stopped failing. The bug is fixed, and a unit test of the replica forces its cause |
| 1139 | Its node waited for the store to link a block below `resolved_fork_height`. It now must vote during the outage |
| `openapi_document_is_complete_…` | `/v1/restart` takes no `min_height` |

## With the fixes of bugs 1361, 1362 and 1380

| Test | Change | Reason |
|---|---|---|
| `test_node_installs_no_state_of_another_branch` | The stopped nodes' directories are given as `--source`. A halt fails it | Step 2 of the procedure. A node now refuses a manifest that does not name its head |
| `test_fork_that_an_earlier_release_resolved_*` | A halt fails it | Bug 1380 is fixed |
| `test_accept_names_*` | No expected failure. It also checks the Python SDK, and a height above 0 for a listed branch | Bug 1362 is fixed |
| `start_with_backups` | It waits for block 1 | So that the common ancestor is above 0 |
| `propose_manifest` in the harness | It no longer waits for each signer | The command does |
| The fork test in `crates/cli/tests/node_process.rs` | It lists all nodes instead of two | A connected node that is not listed stops the command |
| `unnamed_head_is_discarded_only_*` | A lower head of another branch is refused | It asserted bug 1361 |
| `a_manifest_completes_only_the_record_that_it_names` | The complete record keeps its id | G13 |
| The simulator's `follow_restart` | The manifest names every node's head, and each node with a named head must adopt it. Before, each node at or below the base had to | F8 |
| `test_client_is_told_of_a_lost_payment_*` | Its last proposal lists all nodes instead of one | A connected node that is not listed stops the command |
| `start_restored_validators` | It lists running observers too | The same |
