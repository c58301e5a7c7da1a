# Changed tests of the Python SDK and of the signing paths

Withdrawn: `unused_through`, lookups before signing, denials by every node, statement searches, group extensions, and signing under rule versions 1 to 3.
The mock chain and every devnet of `sdk/python/tests` now run version 4. Tests that are not listed changed only their references and signing calls.

## `sdk/python/tests`

| Deleted or changed | Reason | Now |
|---|---|---|
| `test_sdk_window.py` (1070) | No height is derived from a time | Deleted |
| `test_sdk_lying_nodes.py`: the tests of a false `expired` and of a certified expiry height | A proof of absence replaces the statement | `test_false_expiry_is_not_reported` (four lies), `test_expiry_requires_a_certified_seal`, `test_expiry_is_proved_beside_*`. Without an honest node the outcome is unknown, where the liar's own statement gave `Settled` |
| The same: a receipt of another transaction or payment | Receipts are matched by key | `test_receipt_of_another_order_is_refused`, also for another second |
| `test_sdk_exactly_once.py`: `test_one_denial_does_not_pay_again`, `test_nothing_is_signed_without_*`; `test_sdk_payments.py`: `test_one_node_with_the_history_suffices`, `test_expired_copy_*` | Sending again is safe, so no test counts submissions | `test_one_honest_node_decides_an_old_order`, `test_old_order_is_unknown_without_an_honest_node` |
| `test_entry_nodes_first_result_*`, `test_release_counts_*`, `test_group_is_not_signed_after_*` | The same scenarios, with an honest node instead of a statement | `test_old_rows_do_not_block_*`, `test_one_node_proves_the_state_of_a_hold`, `test_group_is_cancelled_by_any_of_its_senders` |
| `test_lookup_waits_out_a_rate_limit` | A lookup no longer awaits every node until its timeout (K17). **This is weaker:** under the limit of 4 s the first lookup may return `None`, which proves nothing | It must succeed under a limit of 1.5 s, and in a later call under 4 s |
| The two tests of a lower block interval | A lifetime is a time | `test_signed_group_keeps_its_time_to_settle_*` |
| The short lifetime of `test_sdk_exactly_once.py` | It now runs from the creation time, and an expired order is not signed again | 8 s instead of 3 s. Each test still waits until the second is sealed |
| `test_reference_of_rule_version_1_*`, `test_cancel_finds_a_settled_body_of_version_1` | Nodes admit no such body | `test_signing_paths.py::test_no_order_is_debited_twice_across_the_upgrade` |
| `test_order_outcomes.py`: 113, 114 | The retry is sent | `test_hidden_result_is_unknown_and_is_not_paid_again`, `test_bug_113_answer_for_another_reference_*` |
| The same: 102, `test_denial_of_a_slow_node_is_awaited` | There is no `allow_incomplete_history`, and no denial | Deleted. `test_new_order_needs_no_lookup_*` |
| The same: 202 | A body with a replaced key has no receipt | The same rotation. The outcome is unknown, and then that of the retry |
| The same: 203, 204, 824 | One honest node replaces the statement. The preparer's later time replaces its later height | The same scenarios |
| `test_order_repeats.py`: `submit_sole_signings` | Withdrawn | "omits results" now also hides the results of submissions |
| `test_sdk_views.py`: 115 | Nothing is signed under version 2 | The freeze keeps the other direction |

## `testing/signing`

`testing/system/payments/test_signing_paths.py` replaces it. A lying node still forces each submission into a block, through a faulty validator.

| Deleted | Now |
|---|---|
| `retry_after_window`, `retry_group_of_several_senders`, `repeat_at_one_node` | `test_paid_order_is_debited_once_*`, for 14 paths. The positive control is gone: a sole lying node no longer causes a second debit |
| `test_new_orders_need_no_lookup_*` | `test_new_order_needs_no_lookup_*`, `test_bug_1202_*` |
| `show_superseded_rejection` | `test_hidden_rejection_is_not_paid_after_funding` |
| `repeat_member_commands`, `resend_stored_bytes` | `test_repeated_member_commands_and_stored_bytes_*` |
| Retries after the upgrade, bodies in flight or withheld, `resend_unsent_body`, `submit_offline_retry`, `retry_with_later_creation_time`, `cancel_signed_retry` | `test_no_order_is_debited_twice_across_the_upgrade`, from versions 1 and 3. The later creation time is tested only from version 3, because version 1 leaves no id to carry |
| `show_superseded_cancel`, `settle_after_cancel` | Deleted: they need a version 1 body or a cancel that this release sends under version 2 |
| `row_races.py`, the journals of `version_1_bodies.py`, and the other cases of `pay` | Journals, markers and generations are gone. See [payment-files.md](payment-files.md) |
| The node with the shortest retention | A proxy that answers `unknown`, in `test_sdk_exactly_once.py`. No SDK test has a node that really prunes |
