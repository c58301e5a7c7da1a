# Fault tests that the spare replaced

The standby and its arbitration are withdrawn. Each new test is in `testing/system/failover`, and has an explicit `signer assign` or the timer where the old one waited for the signer to move.

| Removed (`test_bug_*`) | Now | Difference |
|---|---|---|
| 1001, 405, 1016 (closed connection) | `test_signer_restarts_and_closed_connections_*` | The signer must not move. 8 restarts and 8 closes under load, where the old tests had 10 and 8 restarts, and 40 s of closes |
| 1016 (handover, known bug) | `test_failovers_under_load_*`, `test_node_that_is_cut_off_*` | Also checks that nothing is paid twice |
| 401 | `test_replaced_primary_confirms_no_stale_read` | The transfer must now succeed |
| 1036 (alert rule), 1094, 982, 972, 883 (standby's message) | `test_spare_alerts_only_*`, `test_peers_replace_the_session_*`, `deploy/alerts-test.yml` | The recording rule is gone. A spare reports a halt itself, and is ready. 1036's second test stays |
| 940, 961, 1076 (moved validators), 1109 | `test_nodes_take_over_in_turn_*` | The signer's header and addresses are gone. The expiry of the header after 14 days is not repeated: a spare confirms it at its start |
| 940 (unusable header), 973 | `test_spare_with_a_wrong_trusted_header_*` | The assignment is refused, and a forced one gives no vote |
| 1165 (known bug) | `test_chain_resumes_while_only_a_demoted_node_*` | No further failover |
| 910, 1093, 941, 1135 | `test_node_that_reaches_no_quorum_*` | 941's flag is gone. The case with two standbys is not repeated |
| 925, 1091 | `test_outage_of_the_other_validators_*` | Peers are stopped instead of cut off by proxies |
| 933, 1076 (all at once) | `test_spares_of_all_validators_meet_*` | The addresses must be moved |
| 927, 983, 1092, 1110 | `test_unrecorded_swap_survives_*` | A spare refuses every swap |
| 1017 | `test_swap_with_a_new_operator_key_*` | The void swap is tried after the promotion |
| 602, 861, `governance/test_unconfirmed_swap.py` (1032) | `test_swap_without_the_signer_*` | An unconfirmed swap has no effect, so it neither survives a restart nor needs a revert |
| 1034, 1056 (known bugs) | `test_spare_with_the_replaced_program_*`, `test_spare_whose_program_lacks_*` | The assignment is refused |

| Rust test | Change |
|---|---|
| `network/tests/mesh/discovery.rs`, `test_bug_933_false_address_*`, `test_bug_1084_*` | Deleted with address discovery |
| Simulator `test_bug_988_*`, `test_bug_1014_*` | One test, without the operator's extra failover. The spare must now also follow the chain and answer reads. A change of role restarts the node |
| Replica `test_bug_927_swap_in_the_signing_record_*` | No longer checks a rewrite of the operations file |
| Replica `test_bug_1017_*` | The record gets the swap after the block, instead of twice |
