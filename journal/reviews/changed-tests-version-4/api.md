# Changed tests of storage and the API

## Deleted with their mechanism

| Test | Reason, and what covers its user |
|---|---|
| `storage/tests/ledger/pruned_payments.rs`: bugs 106, 897 and 912 (three tests), damaged payment ids, and a colliding pruned key | The index of pruned payments and its horizon are gone. Consensus excludes the second payment. `api/orders.rs::test_bug_993_…` and `node_without_history_…` assert that a pruned or missing receipt gives `unknown`, and is neither admitted nor called expired |
| `api/units.rs`: `node_without_the_last_day_…`, bugs 102, 103, 924, 104 and 105, 1028, `lifetime_above_the_maximum_…` | No body of version 1 or 2 is admitted, and `unused_through` and the waiver are gone. `each_item_of_a_batch_…` asserts `old_version`, and `nothing_is_admitted_under_an_earlier_rule_version` the rest |
| `api/units.rs`: `reference_is_not_signed_unless_every_node_has_its_history`, `expired_copy_of_a_settled_payment_…`, `new_client_signs_and_submits_without_the_read_barrier` | They drove the client's lookup before a payment. `another_body_of_an_order_gets_its_first_receipt_at_any_age` covers the expired copy |
| `api/src/waiting.rs::no_receipt_is_stored_above_the_lookup_height` | A block is now applied whole and cannot fail. `resend_during_its_key_rotation_…` and `no_receipt_is_missed_…` are unchanged |
| `web/test_payment_view.py::test_bug_115_…_under_rule_version_2` | Nothing is signed under that version. It now asserts that each command changes only its direction |

## Replaced

| Test | Change |
|---|---|
| `test_bug_993_pruned_result_fails_only_its_own_payment` | The same scenario through the API instead of the client. It also asserts the pruned payment's `unknown` |
| `test_bug_850_expired_opening_is_refunded` | The opening expires by the floor instead of a height |
| `test_bug_984_waiting_lookup_…`, `test_bug_1006_…` | A key now includes its optional `created_ms` |
| `received_id_is_pending_until_it_expires` | An id ends as `not_in_history`, because `expired` now means that the order was never paid |
| `an_unexpired_id_of_a_damaged_block_is_unknown`, and the state sync in `history.rs` | An unexecuted id of version 1 in a gap is `Unknown` instead of `Unexpired`, since the replay window is no longer indexed. `gap_after_a_state_sync_…` asserts that an unpaid order stays open |
| `test_bug_101_…`, `searches_of_a_sparse_history_…` | A release that does not exist yet is `Unexpired`. The API already reported it so |
| `test_bug_502_memory_…` | An id is looked up singly, as the API does. The 4,096 references are unchanged |
| `a_combined_filter_…` | Combined filters are gone. It asserts the same of each run's filter |
| `admission_and_the_ledger_itself_never_read_the_archive` | Admission's part moved to `failed_archive_leaves_its_orders_unsearched_…` |
