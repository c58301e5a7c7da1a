# Changed tests of the Rust client, the commands and `bench`

Bounds, `unused_through`, denials by every listed node, statement searches and group extensions are withdrawn, and nothing is signed before rule version 4.
Files without a directory are in `crates/cli/tests/operations`, and `api/` is `crates/node/api/tests/api`.

| Deleted or changed | Its user's scenario | Now |
|---|---|---|
| `retry_through_a_lying_node_*` | A retry after the window, with a lying and a dead node | `test_bug_1202_*` adds one honest node and gets the receipt. `lying_node_alone_*` gets status 3 and no second payment |
| `test_bug_114_*` | An order without a creation time | It exits with 2, and nothing is sent |
| `group_sign_checks_every_sender` | A sender has cancelled the group's reference | Signing needs no lookup. `group_of_which_one_sender_cancelled_never_settles` |
| `senders_check_and_sign_a_group_offline` | The preparer names a later bound | The same test, with another creation time |
| `prepared_group_keeps_its_time_*`, `old_bound_settles_*` | The block interval changes before an order is sent | The lifetime is a time. `group_names_a_later_start_*` |
| `bulk_with_a_reference_that_the_entry_node_refuses_*`, `bug_834_*` | One row of a bulk has a result, or a future time | `test_bug_834_each_row_of_a_bulk_*` |
| `batch_settles_behind_a_proxy_*` | HTTP status 413 | `orders_settle_and_are_found_behind_a_proxy_*`, through the library, with a lower limit |
| `reference_of_rule_version_1_*`, `cancel_finds_a_settled_body_of_version_1`, the earlier bodies of `entry_lookup.rs` | An order that an earlier version paid is sent again | This release admits no such body. `api/client_orders.rs`: `settlement_of_an_earlier_version_*`, which does not upgrade its chain. `test_upgrade_from_c2c08686.py` upgrades a chain with paid orders |
| The seven tests of `pay` in `exactly_once.rs` | Copies, corrections and batches of earlier releases | See [payment-files.md](payment-files.md) |
| `nothing_is_signed_under_rule_version_1` | No signing before the upgrade | The same under versions 1 and 3 |
| `resend_of_an_expired_payment_cancels_it`, `expired_copy_of_a_settled_payment_*` | Stored bytes have expired | `stored_bytes_settle_once_or_are_proved_to_have_expired`, `valid_proof_of_another_order_is_no_outcome` |
| `other_bytes_of_one_payment_*`, `retry_returns_*`, `assert_mismatch` | Other bytes with one reference | The same, with status 5. Other bytes of one order have no receipt |
| `member_opens_freezes_*` | A freeze of one direction is refused under version 2 | It settles, because the test runs version 4 |
| `receipt_is_proved_by_the_answer_*` | A node alters the proof | The client asks the next node, instead of the same one by id |
| `api/client.rs`: `false_expiry_is_not_believed` | Nodes falsely report an expiry | With an honest node the outcomes are the same. Liars alone give unknown, where the statement decided |
| `api/client_creation_time.rs`: the bound | A time gives a height | There is no bound |
| The same: 907 and 953. `api/units.rs`: 993 and `reference_is_not_signed_unless_*` | One pruned order fails the others | `test_bug_907_953_993_*`. No search for a height exists that a node could stall |
| `test_bug_711_*` | Concurrent lookups open a connection each | The same limit, for lookups of orders |
| `test_bug_1086_slow_node_fails_no_undated_payment_*` | A slow node and a timeout of 4 s | The same delay and timeout, with a UUIDv7. It is no longer an expected failure |
| `test_bug_1086_lookup_does_not_await_*` | A lookup waits again for a node that was slow in the survey | The same limit, for `payment`, because no lookup precedes a transfer. Its file runs version 4 |
