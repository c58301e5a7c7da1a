# Tests changed since 04284e4

Four model testers, who wrote none of these changes, compared each changed test with its earlier form.

The first read every diff hunk that removes a line in a test, fixture, checker, scenario or inline `mod tests`, and each commit's changes of testing/regressions.
Pure additions were not judged. Format: file | test | what changed | why | verdict.

## 04284e4..53675a7: weaker, now restored
- cli/operations/exactly_once.rs | corrected_row_is_neither_retried_nor_corrected_by_another_copy | expects the version check's message, so it no longer reaches the row marker's check | 107 | WEAKER. Replaced: pay_copies.rs `row_that_another_copy_closed_is_not_corrected_before_that_copy_records_its_version`
- signing/row_races.py | race_rejected_row | the copy beside a dead node sends nothing, so no case raced the fence | 110, 114 | WEAKER. Replaced: four cases with a mock of 04284e4's copy, during and after the retry or correction
- archive/test_s3_archive.py | check_audit | the resumption from S3 was inverted into "does not resume" | 312 | WEAKER. Restored: a failed audit resumes, and a passed one does not
- sync/backfill.rs | evidence_before_a_state_sync_is_fetched | deleted; test_bug_308 has only peers without blocks, and does not assert an empty list at first | 308 | WEAKER. Restored unchanged
- cli/operations/references.rs | cancel_finds_a_settled_body_of_version_1 | lost "a version 1 settlement after a cancel is the result of `payment`"; only storage tested it | 104 | WEAKER. Restored: version_1_bodies.py `settle_after_cancel`
- sdk test_sdk_views.py | test_freeze_of_one_direction_keeps_the_other | became a refusal under version 2; the version 3 test lacked the SDK's retry and Mismatch | 115 | WEAKER. Restored: regressions/testing/system/payments/test_freeze_of_one_direction.py
- web/test_payment_view.py | test_one_direction_changes_and_the_other_stays, test_concurrent_freezes_of_both_directions_both_last, test_retry_returns_the_first_result_after_the_state_changed | the seven-step table, concurrent freeze commands and the retry with `--only` were dropped | 115 | WEAKER. Restored in the same file as above
- regressions/test_bug_325 | the port | deleted; its replacement is a library test without the API's workers | 325 | WEAKER. Restored unchanged as an extended test (fails on 04284e4 with 5.7 s, passes now)

## 04284e4..53675a7: as strict, or justified by a specified change
- api/slow_archive.rs | statement_is_paged_to_its_end_through_incomplete_searches | balance at height 63 instead of 64 | cut-off checks of 301 (inferred) | as strict: still a pruned height, same search count
- api/units.rs | assert_refused_whole | the leading transfer has a zero reference | 104 | as strict
- api/units.rs | reference_is_not_signed_unless_*_its_history | one complete node beside a pruned one no longer suffices | 114 | justified; refuses more, keeps a positive case
- api/units.rs | expired_copy_of_a_settled_payment_is_unknown_if_the_lookup_fails | `Expired` became `Unknown` with "has expired" | 211 | justified. Its last assertion (`Unknown` if the lookup fails) no longer differs from the first in kind
- api/units.rs | node_without_the_last_day_admits_a_payment_only_with_the_waiver | bodies have unused_through 2 | 102 | as strict; test_bug_102 has the old input with the opposite result
- archive/faults.rs | damaged_catalog_is_replaced_by_its_copy_or_from_the_archive | automatic recovery instead of an error and a manual copy | 306, 323 | stricter
- archive/reads.rs | admission_and_the_ledger_itself_never_read_the_archive | asserts the pruned result instead of a flag | 106 | stricter
- archive/reads.rs | name_of_a_catalog_backup_spans_all_released_volumes | four backups instead of two | 306 | as strict (exact)
- cli/operations/audit_ranges.rs | audit_resumes_after_a_failure_but_not_under_another_trusted_header | restores the deleted progress file | 312 | as strict
- cli/operations/entry_lookup.rs | order_signed_again_after_the_window_gets_its_first_result | the version 1 body settles before an upgrade | 104 | as strict
- cli/operations/exactly_once.rs | new_orders_without_a_creation_time_settle_while_a_listed_node_is_down | inverted: nothing is signed | 114 | justified (the design refuses such an order); costs availability
- cli/operations/exactly_once.rs | stale_journal_does_not_pay_a_correction_of_a_row_that_another_copy_retried | lying+honest added; lying+dead expects the dead node's URL | 114 | as strict
- cli/operations/exactly_once.rs | bulk_with_a_reference_that_the_entry_node_refuses_pays_its_other_rows | unique first result with a wrong bound | 104 | as strict
- cli/operations/{exactly_once,member_functions,pay,pay_batches}.rs | group_sign_checks_every_sender, group_settles_whole_and_once, senders_check_and_sign_a_group_offline, truncated_file_pays_nothing, copy_pays_nothing_twice_and_a_changed_file_is_refused | exit status 1 became 3; one more marker | 201, 107 | justified; each is exact
- cli/operations/member_functions.rs | member_opens_freezes_and_recovers_an_account_that_the_issuer_funds | rule version 2; `--only` is refused; debits_frozen follows a full freeze | 115 | as strict with test_bug_115. This file no longer runs the default rule version
- cli/operations/member_functions.rs | hold_is_posted_in_part_or_voided_by_its_payer_only | 3 without a reference, 1 with one | 204 | stricter
- cli/operations/pay.rs | unknown_outcomes_block_edits_and_settle_once_after_a_halt | adds `--created-at`; "already sent" exits with 3 | 114, 201 | as strict
- cli/operations/references.rs | cancel_exits_with_0_exactly_if_the_payment_cannot_settle | adds `--unused-through 0` | 114 | as strict: the transfer is still signed in the halt
- cli/src/commands/pay/batch.rs | reference vectors | a renamed call, one more vector | 107 | stricter
- execution/worker.rs, mempool/cut.rs, node/signer/thread.rs, storage/support, sync/fixture.rs, api/fixture.rs, cli/proxy.rs, harness/ports.py, sdk mock_network.py, guides/faulty_executor.py | fixtures | follow signatures and formats | several | as strict
- network/protocol.rs | the_hello_encoding_is_frozen, another_wire_version_gets_a_reply_and_no_session | wire version 4 | new messages | as strict
- registry/rule_changes.rs | invalid_changes_name_their_cause | versions 2 and 4 instead of 1 and 3 | rule version 3 | as strict
- replica/recovery/tests.rs | statement_needs_the_current_nonce_and_its_senders_signature | a statement from another sender is no error; it is still not counted | relayed statements | as strict for safety
- state/version_2.rs, paged/conformance.rs, model/* | vectors and differential tests | also version 3 | rule version 3 | stricter
- storage/ledger/history.rs | a_snapshot_keeps_older_history_and_backfill_closes_the_gap | the exact list of missing batches instead of none | 302 | as strict
- sdk test_sdk_devnet.py | test_expiry | unknown, and then a cancel | 211 | justified
- sdk test_sdk_exactly_once.py | test_one_denial_does_not_pay_again | a new order beside a dead node is not sent | 114 | justified
- sdk test_sdk_exactly_once.py | test_entry_nodes_first_result_does_not_block_the_rest_of_a_bulk; test_reference_of_rule_version_1_is_not_paid_again | no waiver; upgrades to version 2 as before | 102 | as strict
- sdk test_sdk_payments.py | test_cancel_finds_a_settled_body_of_version_1; test_one_node_with_the_history_suffices | settles before an upgrade; new fields | 104, 113 | as strict
- sdk test_sdk_state.py | test_forged_block_inside_a_retired_epoch_is_not_returned | the honest client has its own state | 218 (a saved conflict stops a client) | as strict
- sdk test_sdk_views.py, web/test_payment_view.py | module fixtures | pinned to rule version 2, as at 04284e4 | 115 | as strict; they do not run the default version
- spec/payment-view-vectors.json | vectors | additions only | 115, 202, 204 | stricter
- api/test_api_access.py | write_certificate | valid for a day | 510 | as strict
- api/test_health.py | test_control_characters_in_files_do_not_reach_the_terminal | a quoted TOML key, since syntax errors quote no line | 505 | as strict: the marker must still be printed
- chaos load.rs, overload.rs, recorder | workloads | unique bodies; 1% of version 1 instead of 50% after an upgrade | 104 | justified: nodes refuse those bodies. Rates, limits and seeds are unchanged
- chaos lost_batches.rs | abandon_locked_block | `abandon_block` instead of deleted files | 417 (runbook) | as strict
- history checker | refusal, documents, replay | accepts `rule_version` for a version 1 body with a reference after an upgrade; freeze masks | 104, 115 | as strict: the exemption is conditional
- defects/block-log-not-rewritten.patch | context line | moved code | as strict
- signing/faulty_nodes.py, signing_scenario.py, version_1_bodies.py | fixtures | a faulty validator forces admission, since entry nodes now refuse | 104, 106 | as strict
- signing/test_signing_paths.py | retry_previous_client, show_superseded_rejection, pay_new_orders, recent rejected row | beside a dead node nothing is signed; the settling variant uses a creation time or another node list | 114 | justified
- signing/test_signing_paths.py | pay_refused_and_expired_row; both main tests | sends the marker first; rule versions 2 and 3 | 108 | as strict; stricter
- upgrade/test_upgrade.py, web/test_status_page.py | both upgrade tests; rule version text | also version 3 | rule version 3 | stricter

## Regression ports that a fix rewrote or deleted (to 53675a7)
- 111, 112, 404, 413, 303, 416, 417, 501, 503, 504, 604, 613 | follow rule version 3, the runbook or a message; 112 gains an assertion | as strict
- 505, 801 | more cases | stricter
- 601 | a version 2 genesis instead of d329190; exact exit status and message | stricter, and runs in CI
- 418 | does not wait for the rejoins | as strict: the same progress is required
- 306 | deleted by b6d0ffc, and restored identically by 423f68d. a57756e waits until the only copy of old blocks is archived before each fault | justified: the fault otherwise destroys the only copy
- 209 (two files), 210, 828, 830 | moved to pay_copies.rs; 826 to test_order_outcomes.py | as strict: exact statuses
- All others | only the mark was removed | stricter

## The scripts that no longer reach their trigger
- 101, 502 | only library tests had repeated version 1 references | GAP, closed: regressions/testing/system/payments/test_repeated_references_before_upgrade.py settles them under rule version 1 on real nodes, and upgrades. Both tests fail on 04284e4 and pass now
- 102 | test_bug_102_* in units.rs (waiver), test_order_outcomes.py (no client waives) and testing/system/executors/test_majority_executor_without_new_rule.py (real nodes) | covered
- 103 | test_bug_103 in units.rs (a lagging node admits nothing), entry_lookup.rs (the first result afterwards) | covered for a lagging node in process; find 856 is a neighbouring case that was not
- 104 | test_bug_104_and_105 in units.rs (refused whatever the history), test_bug_105 on real nodes | covered

## 53675a7..b7e8e5f
- cli/pay_batches.rs | copy_pays_nothing_twice_and_a_changed_file_is_refused | 5 entries: two pairing markers | 209 | as strict (exact)
- replica fixtures, storage batches.rs and lost_files.rs, sync fixture and state_sync.rs, simulator | follow signatures | as strict
- sdk test_sdk_state.py | test_forked_child_does_not_keep_the_state_lock | the new lock function | 511 | as strict
- regressions 511 | the client's timeout is 10 s instead of 2 s; its calls must now succeed | stricter; the 45 s limit is unchanged
- regressions 513 | an unused reference beside the faulty node must be unknown, instead of "no exception" | 114 | justified; exact types
- regressions 604 to 607, 610, 614, 705, 807, 808, 833 | exact assertions and more cases | stricter
- regressions 410, 412 to 414, 418, 421, 512, 514 to 521, 612, 806, 813, 814, 818, 819, 821, 825 | only the mark was removed | stricter

## b7e8e5f..3f7e913
- chaos lost_implementation.rs | on-demand | the set-up restart is repeated up to 3 times if a late vote started a cross-check | failed in CI (d0913e4) | justified by C23: only a missed precondition is repeated, and the limits after the fault are unchanged. Slightly wider: one spurious cross-check no longer fails it
- storage ledger/fixture.rs | index files exist for `version >= 2` | new format version | as strict
- archive faults.rs (707), sdk test_bug_512, regressions 602, 703, 801 | more objects, exact statuses, more cases | stricter
- archive fixtures, audit_ranges.rs, node_process.rs, replica fixtures, simulator rotations, faulty-lane-owner, regressions 306 | follow signatures, the log prefix and key proofs; helpers moved | as strict
- regressions 415, 613, 704, 810, 811, 822 | only the mark was removed | stricter

## The first tester's own changes, which the next section checks
- api/test_api_overload.py, harness/overload.py | [payment-file] | waits until admissions exceed the 1,000 markers (300 s instead of 60), and renews the light flow meanwhile; assertions unchanged | it failed on main, since bug 108 added a marker per sender
- network mesh/liveness.rs | LagMeter | counts only waits for a core | stricter
- Additions only: row_races.py, version_1_bodies.py, signing_paths.py, test_s3_archive.py, mesh/limits.rs, split_equivocation.rs, fuzz sync_response.rs

## 3f7e913..8b475f6, by the second tester

Format: file | test | what changed | why | verdict. Runs: once each, on 8074141, two cores, load average 120 to 190. No Rust test and no chaos scenario was run; those verdicts are from reading.


- testing/api/test_api_overload.py, testing/harness/overload.py | test_overload_is_paced_and_refused_beside_a_light_member, all three cases | waits until admissions exceed 1,000 markers, renews the light flow, and waits 300 s instead of 60 s | bug 108 (a marker per sender), and a slower `pay` | WEAKER in timing. The assertions are unchanged, and the subtraction is exact (measured: all 1,000 markers enter at node 0, unpaced). The rows had to flow within the 6 s after the first admission, and may now start after 300 s; the `bulks` cases got that timeout without need. It HIDES a slowdown: markers at 12.3 s, first row at 27.8 s (measured; the author measured 14 s, and under 1 s on 04284e4, with 76% of a profile in `pair_rows`). Only journal/bugs/711 mentions it. Edit: replace overload.py:106 by `wait_until(lambda: count_admissions(client, devnet) > initial_count)` and then `wait_until(has_begun)`, and drop the import. That restores the 60 s; the 6 s need a change of `pay`. Record the cost (step 4). payment-file passed
- testing/chaos/src/scenarios/lost_implementation.rs | on-demand | the set-up restart runs up to 3 times | one round without Q3 starts a cross-check that never stops (C23) | SLIGHTLY WEAKER, justified: the old precondition is not promised, and the checks after the fault are unchanged. It does not check why a cross-check started, so an occasional spurious one passes. One that always starts still fails it, and test_bug_802_late_cross_check_gets_a_second_one. No small edit restores it: MAX_RESTART_COUNT = 1 would fail correct runs again. The comment says "late vote", and lanes.md says that node 3 lacked batches; I did not see that log
- testing/regressions/test_bug_602_* | test_bug_602_reported_swap_survives_a_restart | exit status 0 or 3, and always blocks, instead of any failure or blocks | bug 861 | STRICTER. test_bug_861 requires exactly 3 without a signer. Passed
- testing/regressions/test_bug_513_* | test_negative_chunk_size_fails_no_call | exact result types; an unused reference must give OutcomeUnknown and UnavailableError | K17 (bug 114) | AS STRICT for 513, and exact. Passed; fails with the fix reverted in a copy of the SDK. It lost the settlement of three new payments (now one, and its repeats)
- testing/regressions/test_bug_511_* | test_stopped_command_blocks_no_other_client | the SDK's timeout is 10 s instead of 2 s; `balance` and `get_account` must succeed; mark removed | the fix | STRICTER: before, any error within the unchanged 45 s passed. Passed
- testing/regressions/test_bug_511_* | test_forked_child_blocks_no_other_client | mark removed | the fix | STRICTER. Passed
- sdk/python/tests/test_sdk_state.py | test_forked_child_does_not_keep_the_state_lock | `try_shared_lock` instead of `lock_file`; asserts the acquisition | bug 511 | AS STRICT: the LOCK_EX probe also conflicts with an inherited shared lock. Passed
- testing/chaos/src/bin/faulty-lane-owner.rs | mock of 402, 412, 414 | `unforked` proposes its whole chain validly | since bug 402 no correct proposer builds that block (C29) | AS STRICT: `forked` (402) is unchanged; 412 and 414 keep their sizes, and fail unless one block has all batches. 412 passed; 402 and 414 were not run
- crates/cli/tests/node_process.rs | executor_that_ignores_its_input_terminates_with_its_node | finds the pid after the log prefix | 007d068 | AS STRICT: the process must run before the kill, and end after it


- crates/node/api/tests/api/client_former_keys.rs | bug_517_new_headers_do_not_evict_the_hash_chain | the concurrent reader cycles over 103..=200 instead of 103..=4303 | so that it misses 04284e4's cache at once | STRICTER against the old cache, WEAKER against the current one: that evicts in insertion order and holds 103..=200, so the reader inserts nothing during the hash chain, which the old range did. No product fault seen. Edit (not compiled): `(103..=200).rev().flat_map(|height| [height, height + 4100]).cycle()`
- crates/safety/registry/src/admission.rs | the inline test of executors' readiness | one more assertion | 7cc3f81 | STRICTER
- crates/safety/signer/tests/signing_rules/recovery.rs, crates/storage/storage/src/signer_file.rs | existing tests unchanged | one new test each | bug 859, record version 4 | additions only

- testing/regressions/test_bug_801_* | check_false_history | an option for a new test of bug 877; the default path is unchanged | bug 877 | AS STRICT. That commit leaves the expected-failure file test_bug_877_* unchanged, although its journal entry no longer says "Open"

The 60 s limit of `test_api_overload.py` and the insertions of the test of bug 517 were restored as advised. Its limit of 6 s between the markers and the rows was not.

## By the third tester
- `test_bug_833_*` | moved to rule version 2 | weaker; `test_bug_880_*` restores the case under version 3
- `test_bug_841_*` | writes an earlier result file first | slightly weaker: the start of any run rewrites it as `unknown`. Its exit status, message and balance are unchanged
- `copy_pays_nothing_twice_*`, `uncommitted_tail_*`, the storage fixture, `test_bug_316_*` | as strict

## By the fourth tester

Verdicts are from reading, unless a run is named. No test or defect patch was deleted in a615e57..1853e05, and no earlier patch changed.

### a615e57..1853e05: a case or a condition was removed
- `test_bug_880_*` | its bound moved below the upgrade, for bug 903 | WEAKER. The original case pays 1,450 instead of 700 (run). Restored as an expected failure, with a known issue
- `test_bug_710_*` | the case with forwards and no time limit was deleted | as strict: the case with 5 s lost its mark, and includes it
- `test_bug_312_*`, `audit_resumes_after_a_failure_*` | a checkpoint that contradicts its header, instead of a damaged one | as strict for the resumption. A damaged checkpoint is now a warning (bug 917)
- simulator `vote_checker.rs` | C8 also accepts a supermajority of values in the same round | wider, as C8 is since bug 898. The checker counts those votes itself
- simulator `progress.rs`, `clients.rs`, `reads.rs`, `effects.rs`, `operator.rs` | exempt a standby, a joiner or a damaged batch. A read that the signer does not confirm is unanswered | as strict for the earlier faults; every validator must still answer after the heal
- chaos `checker.rs` | accepts `unknown_sender` of absent accounts | only in the new `faulty-lane`

### a615e57..1853e05: as strict or stricter
- `test_bug_209_equal_rows_keep_*`, `test_bug_209_concurrent_copies_*`, `test_bug_828_*` | exact statuses instead of `unknown` (bug 882); the removals are still refused | stricter
- `test_bug_827_*` | the removal succeeds, as in the finder's script; the same balance | as strict
- `test_bug_868_*` | the other label settles; both machines must still agree | as strict
- `test_bug_866_*` | answers each forward, and requires exactly one | stricter
- `long_halt_evicts_delivered_proposals_first`, `lost_proposal_is_resent_*` | delivery takes every validator (bug 914) | as strict
- `test_bug_416_block_with_excused_*` | no longer an expected failure; version 3 refuses and version 2 accepts | stricter for version 3. It pins the known issue of version 2
- `test_bug_107_earlier_release_*` | two releases, two rule versions, and the exit status | stricter
- `test_bug_705_*memory*` | 5 GiB instead of 8, the exact cause, no mark | stricter
- `test_bug_863_*` | both rule versions. Its SDK calls gained a creation time; the command still runs without one | as strict
- `test_bug_873_bench_*`, `test_bug_882_*`, `test_bug_889_addition_*`, `test_bug_890_*` | lost their marks; 882 and 889 gained assertions | stricter
- `test_client_timeouts.py`, `test_nested_cancel_is_checked`, `seed_replays_exactly`, `seeded_subset_*`, the simulator's P2, `sdk_gateways.py`, the history checker's `backlog_full` and views, `fuzz/run` | more cases or conditions | stricter
- history checker `check_link` | a rejoin starts no epoch | as strict: still exact
- `test_bug_858_procedure_*`, `test_bug_416_own_operators_*`, `checkpoint_with_another_membership_fails`, `ranges_of_two_certified_*`, `listing_finds_blocks_*`, `copy_pays_nothing_twice_*`, `test_bug_605_*`, `burst_pool_fields_*`, the test in `pay/matching.rs`, the message vectors, `delay_disk_syncs`, `slow_sync.c`, `faulty-duplicator`, fixtures | follow signatures or formats, with the same assertions | as strict

### Earlier edits that nobody else had checked
- `row_races.py` | a copy beside a dead node must submit nothing; four races with a mock of 04284e4 | stricter
- `version_1_bodies.py` | a faulty validator admits what entry nodes now refuse; one more case | as strict
- `signing_paths.py`, `test_s3_archive.py`, `mesh/limits.rs`, `mesh/liveness.rs` | groups of several senders; both directions of the resumption; an empty new session; less lag is excused | stricter
- `history_of_former_keys_deceives_neither_verify_nor_audit` | rotates above the forged block, and deletes saved conflicts, which would mask the later refusals | stricter, but narrower: it no longer reaches a forged block above the rotation, as it did by chance
- history checker `parse_output` | unwraps `cancel` and `mismatch` | as strict: each is compared with the chain, and any other document still fails
- `test_bug_877_*` | its body became `check_false_history`, unchanged | as strict
- `refuses_another_chain_or_version_*` | the next unknown version | as strict

### The scripts of bugs 110 to 112
They upgrade to the newest rule version, which refuses d329190. With only `--rule-version=2` added, all three pass (one run each).
The port of 111 has the same steps and balance. That of 112 also requires that nothing is submitted.
That of 110 writes d329190's records itself, under the default rule version and without pruning. It requires exit status 3 and no submission, which is stricter than the script's balance.

## By the fifth tester

Verdicts are from reading, unless a run is named. No test or defect patch was deleted, unless it is listed.

### After 1853e05: as strict or stricter
- `test_bug_880_*` | the earlier case is unchanged, and the original one returns as an expected failure | stricter
- `test_bug_861_swap_is_confirmed_*`, `test_bug_705_excessive_memory_*`, `test_bug_901_*` | their set-up moved or was formatted, with the same steps and assertions | as strict
- `test_bug_910_primary_replaces_an_isolated_standby_and_*` | one more case, as an expected failure. `check_regression` does not excuse the earlier case, which has no mark | as strict
- `test_bug_918_owner_keeps_*` | lost its mark, forbids every deletion, and now requires the resubmission | as strict for the deletion, which is the bug. Copies of a finalized transaction are skipped
- `version_2_record_closes_*` | also compares `permitted_height` | stricter
- simulator `effects.rs` | handles `ResubmitBatches`; P2 has the same condition | as strict
- `test_bug_711_*` in `balances.rs`, `configure_remote_signer`, `membership-log-not-rewritten.patch` | follow a signature, a new default parameter or a context line | as strict
- `test_bug_809_*shorter_one`, `test_bug_880_*`, `test_bug_903_new_batch_*`, `test_bug_910_*connected_first`, `test_bug_933_*` | lost their marks, with the same assertions and timeouts | stricter
- `test_bug_103_*`, `test_bug_422_*`, `test_bug_916_*`, `test_bug_917_*`, `test_history_scenario.py` | more cases, or a new parameter whose default is the earlier value. 422 first waits for its nodes | as strict or stricter
- `test_bug_910_primary_replaces_an_isolated_standby_and_*` | peers may not dial the standby, as N26 would let them | as strict: the standby stays isolated
- `test_bug_895_*` | the true validators prune block 1 in two cases, after those had failed with the other stop message | the same assertions, but narrower: block sync no longer races the state sync. The third case covers block sync alone
- `test_bug_703_simultaneous_*`, `test_bug_858_signer_signs_*`, `test_bug_889_*after_its_restart` | lost their marks, with the same assertions. 703 gained a case with declarations, as an expected failure | stricter
- replica fixtures, `message_encodings.rs`, simulator `adversary.rs` | follow the new field `is_clock_confirmed` | as strict
- `test_bug_107_edit_of_both_accounts_*` | lost its mark; four cases, the balance, and a later valid run | stricter
- `test_bug_111_earlier_release_*` | the same steps through `pay_rows`, and two more cases as expected failures | as strict
- `test_bug_905_*` | under 20 short pages instead of 150. The mock stops shortening pages only after the limit is exceeded | stricter

### The tester's own change, which needs another reviewer
- history checker | accepts a 503 `history_incomplete` for a JSON submission, which `docs/reference/api.md` documents. It has the conditions of refusal 11: a unique body, a node that lost its disk,
  and no earlier execution. Every other request with that code still fails `response_format`. One accepted and seven doctored histories test it.
  A run of `random-faults --seed 7101 --seconds 420 --rate 500 --block-interval-ms 50` had 58 such refusals. The earlier checker rejected all, and this one accepts all

### `test_overload_is_paced_and_refused_beside_a_light_member[bulks]`
It failed once at a load average of 114, with a median refusal time of 72.7 ms against its limit of 50. The test is unchanged.

A refusal of its probes awaits only the request's body: it precedes the queues, the lookups and the pacing. Each refused probe was also sent to a server that only reads the body.
All figures are measured, in one run each, on 32 shared cores. The last column sums the API threads of four nodes.

| Cores | Load average | Median refusal | The other server | Running; waiting for a core |
|---|---|---|---|---|
| 20 | 128, 145, 159 | 16.0, 5.8, 3.8 ms | 12.8, 5.5, 4.3 ms | 0.9 to 1.9 s; 4 to 14 s |
| 2 | 263, 268 | 5.1, 15.3 ms | 5.9, 7.2 ms | 1.0 to 1.1 s; 19 to 21 s |
| 4, with `nice -n 8` | 254, 255, 232 | 198, 591, 41 ms | 19, 59, 27 ms | 1.1 to 1.7 s; 19 to 22 s |

The limit was exceeded only at a lowered priority. The node then suffers more than the other server, probably because its API threads also read the heavy member's bodies.

## By the sixth tester

It covers b638f47a, 3b9384e0 and b141c0ab..0cb4b43a. Verdicts are from reading, unless a run is named. No test or defect patch was deleted.

### Weaker, now restored
- `test_bug_894_and_943_*` | 3b9384e0 restored the backup into a running network, instead of starting all nodes together | WEAKER. The first case still halts the chain (measured). It is back as an expected failure,
  which excuses only the lack of progress, and bug 943 is a known issue. The commit also marked the test `extended`, so only `test_bug_894_backup_above_*` checks F5 on real nodes in CI

### As strict or stricter
- `test_bug_894_and_943_*`, the evidence | a new assertion, which allows evidence up to two heights above the kept head | stricter. The restored validators did sign those slots on both branches, and in the passing case the restore follows them
- `test_bug_894_backup_above_*`, `test_bug_942_*[False]`, `test_bug_944_*[1]` | lost their marks, with the same assertions and timeouts | stricter
- simulator, `set_link_rate` (bug 971) | reschedules the queued bulk messages | a justified correction. The function's comment already stated this behavior, and it already rescaled the link's free time.
  No limit, seed or workload changed, each connection keeps its order and window, and a reduced rate now also delays queued messages. The backlog still arrives at once, and now during the load.
  The earlier model also produced, by accident, a burst of 50 s of traffic with waits of up to 282 ms. No scenario has such a burst now. The reviewer ran neither model
- `test_observer_serves_reads_and_blames_no_validator` | expects the right balance instead of a refusal | justified by L7. Its polling hides no stale read, because the node has already returned that balance.
  `test_relaying_validator_alone_confirms_nothing` has the refusal and its message
- `the_scrub_lists_damaged_blocks_and_batches_as_missing` | repeats the deletion | as strict. `update_name` does restore a deleted file that is open. Otherwise the repetition has no effect, and the expected gap and the timeout are the same
- `test_bug_920_change_is_proposed_only_*` | the peers first announce confirmed clocks | as strict: the same four cases, in which the connection is still the only difference. `test_bug_955_*` has the unready peers
- history checker, e24722f9 (by the tester of `pay`'s fixes) | see the fifth tester's entry | acceptable, because `docs/reference/api.md` allows the 503. It was as strict as the binary check, but accepted the refusal of a body that the same node had reported as settled (measured)
- history checker, af2ccd74 | rejects that refusal | stricter. The unit test's disk loss moved to the request's start, because its accepted case had relied on the gap. Its seven rejected cases remain, and a new test has the earlier time.
  `random-faults --seed 7101 --seconds 300 --rate 500 --block-interval-ms 50` passed once with it
- chaos recorder | sends `User-Agent` | as strict: it has no assertion on the refusal of earlier clients, which `test_bug_958_*` covers
- `joiner-recovery-not-relayed.patch`, `sync-ignores-own-transitions.patch` | follow the patched lines | the same defects and expected messages
- `test_bug_107_*`, `test_bug_937_*`, `test_bug_949_*` | helpers were extracted, and the test of 921 was renamed | as strict, with more cases
- `test_bug_945_*`, `test_bug_952_*`, and the fixtures of the API, replica, sync, fuzzer and simulator | types, and new fields whose defaults keep the earlier behavior | as strict

## By the seventh tester

It covers the commits after 0cb4b43a, up to 6b4f539a. Verdicts are from reading, unless a run is named.

### Weaker or unreliable, now restored
- simulator, P5 (bug 988) | the operator fails over if only the standby holds evidence | WEAKER. It exempts no evidence, keeps the 90 s, and conceals no stalled primary.
  But it assumes a failover that no guide requires, and without it the proof is not recorded (measured). The earlier check is back as the expected failure `test_bug_1014_*`, with a known issue. Random seeds keep the failover
- `test_bug_953_*stalls_the_search` | a new `should_panic` test | it could fail CI, because a probe that exceeds 750 ms lets the call succeed. It now requires ten successful calls.
  With pauses of 0.9 s during 4 s, 24 of 24 runs failed before, and 0 of 24 afterwards

### As strict or stricter
- storage `delete_runs` | `min_payment_age_ms = 0` | as strict: a gap no longer ages a block by itself (bug 912), so the setting keeps the precondition. Its three tests have the same assertions
- `test_bug_912_jump_of_block_times_*` | a jump never covers the horizon | stricter. `test_bug_912_last_day_*` has the positive case with default settings, at the exact height
- `samples_return_the_height_of_a_day_ago_and_stay_bounded` | deleted with `HeadSamples` | justified, but no test bounds its successor `block_times`
- `test_bug_931_nodes_with_trusted_headers_*` | the fixed case lost its mark, with the same heights and timeout. A third case is an expected failure | stricter
- `test_bug_984_waiting_lookup_*` | expects the size of the keys instead of the body | as strict: still exact, and bug 1006's fix frees the body
- `test_bug_998_full_backlog_*` | lost its mark, keeps its 60 blocks, and also requires an empty backlog | stricter. After this review, the revert of the fix restored the expected failure (bugs 1012, 1013)
- `test_bug_912_node_that_syncs_during_*`, `test_bug_977_*`, `test_bug_983_*`, `test_bug_1000_*`, `test_bug_1001_*` | lost their marks, with the same assertions and timeouts (that of 1000 was restored when its fix was reverted) | stricter
- `test_bug_107_edit_of_the_sender_*` | one more recipient | stricter
- `test_bug_961_*` | the revert of the fix deleted its two new tests | identical to 0cb4b43a
- `test_bug_953_*is_down`, `test_bug_974_*`, `test_bug_985_node_stays_up_*`, `pending_changes.rs`, the API's fixture | helpers were extracted or exported | as strict
- `repeated_query_of_an_observer_*`, `test_dispute_names_only_*` | follow a split function and a field of the API, with the same assertions | as strict
- simulator `effects.rs`, `executor.rs`, `faults.rs` | two new scripted faults, and `ResubmitUnexecuted` as `ResubmitBatches` | as strict
- `joiner-recovery-not-relayed.patch` | follows the patched lines | the same defect and expected message

Each known issue has an expected failure, and the reverse. Python's are not strict. Those of bugs 955, 978, 979 and 1014 use simulated time.
Bugs 978 and 979 showed in 26 and 9 of 32 schedules, on 2 cores and on 20.

## By the eighth tester

It covers 6b4f539a..f8976d08. Verdicts are from reading, unless a run is named.

### Weaker, now restored
- `test_bug_998_deferred_copies_settle_*` | deleted by the revert fb976999 | WEAKER. It does not depend on the deferral, and passes without it (one run).
  The tests of bugs 1012 and 1013 have its set-up, but add traffic or a second restart
- `test_bug_998_full_backlog_*` | the revert also removed the assertion of an empty backlog | WEAKER for the case without a rotation, which passes with it (one run). The case with a rotation was not run

### As strict or stricter
- `test_bug_418_own_vote_*` in `crates/protocol/replica` | runs one height later, because of F8 | as strict: the same four cases, with the boundary between 48 and 49. `skip_first_round_through` is still exactly two above the tip
- `test_bug_964_*` | sets `resolved_fork_height` at the restart, instead of the first start | as strict: the bug needs the setting only after that restart
- `test_bug_995_*`, `test_bug_1009_*` | the kept branch gets the setting after its first blocks | as strict: every node has it before the abandoned node returns and a validator is emptied. The assertions and timeouts are the same
- `test_bug_1019_*` | lost both marks, and its two cases became one sequence | stricter: it requires the halt, the warning and then the kept balance.
  The validators now start together, and any block before `trusted_header` is set fails it
- `test_bug_1022_*`, compared with the tester's version | no longer asserts that the first state sync starts | justified, because that sync is part of the bug. The safety assertion and its 30 s are the same, and the observer must now also answer.
  Its author saw it fail before the revert. The test does not show that the observer ever connected
- `test_bug_953_*stalls_the_search` | ten calls must succeed | stricter
- simulator, `has_evidence_failover` | on by default, so every existing scenario is the same | as strict. `test_bug_988_*` keeps its script, seeds and counts, and `test_bug_1014_*` excuses only P5
- `test_bug_998_second_successor_*`, `test_bug_1000_lower_peer_*` | deleted by the reverts | justified: they call removed code. Their files are identical to those before the fixes
- `test_bug_998_full_backlog_*[True]`, `test_bug_1000_finality_*`, `test_bug_931_*[140-1]` | expected failures again | justified by the reverts. Their limits are the same, and each has a known issue
- simulator `effects.rs`, `override_address` | follow the types | as strict

On f8976d08, the tests of bugs 964, 995 and 1019 passed, and that of 1009 failed as expected (one run each).
Each of the 42 bugs in the known issues has an expected failure and a journal file, and each expected failure has a known issue.

With its fix disabled in a temporary build, each changed test of bugs 418, 964 and 995 failed at the bug's assertion, and it passed with the fix enabled (one run each).
That of 995 detected the bug's second cause, the probe of an observer, in only 2 of 7 runs. The rate of its earlier version was not measured, because F8 blocks that set-up.

## The fixes of bugs 1017, 1023 and 1028

Each verdict is by a different model tester, who did not write the change.

### Weaker in two checks, now restored
- the history checker, 0a60a92b (bug 1028) | accepts a JSON 422 `expiry_too_far`, where it reported every 422 | justified, because `docs/reference/api.md` specifies that refusal.
  The expiry must exceed the limit at exactly the named height, which is stricter than for binary results, so the false refusal of bug 1028 still fails.
  So does a 422 with another code, path or message format. The checks of binary results are the same, and no scenario, limit or seed changed.
  WEAKER for the named height: it was not compared with the final chain (`durability`), and did not bound later reads at other nodes (`linearizable_read`).
  A doctored refusal 1000 heights above the final chain got neither violation (measured). The tester added both checks and the case `is_above_chain`, which fails without them.
  All 120 tests in `test_doctored_histories.py` pass with them (one run)

### As strict or stricter
- `test_bug_1017_*`, c30a585b, by the model tester of that fix | lost its mark and `check_regression`, with the same steps and assertion | stricter.
  It failed at the final assertion in 3 of 3 runs before the fix, and passed in 3 of 3 with it. It never kills the signer, so only the new protocol test checks the second store (read, not run)
- `test_bug_1023_*`, 8cded689, by the model tester of that fix | lost its mark, has nine fault cases instead of one, and requires the exact height | at least as strict: it keeps the set-up, the control and the old case.
  It fails at the old case before the fix, and passed in 3 of 3 runs with it. The old test, run with `--runxfail`, also fails before the fix and passes with it

## After 323dc29f, up to 0a010139

Verdicts are from reading, by a model that wrote none of these changes, unless another reviewer is named.

- `stalling_holder_of_the_newest_*` | two rules of Y7 raced to name the peer, so one test now isolates the timeout, and another keeps the set-up and accepts either reason after 2000 ms | as strict, and both now require exactly one fault
- `test_bug_890_observer_repeats_*`, `test_bug_890_intake_*` | sign at the height of the node that receives the transfer | as strict: the faults, timeouts and assertions are the same. Their author saw both fail on 04284e4
- `test_bug_1026_*[True]` | an expected failure again | justified by the revert (bug 1049), and it has a known issue
- `keep_branch`, `proxy_node.py` | stops only running nodes; shares one TLS context | as strict
- `is_running` in `api_node.py`, reviewed by the model tester of bug 1035's fix | waits for the last thread | stricter: a port or lock was still held after 6 of 30 kills before, and after none of 30 with it

## After 913b5352, up to 46adafe2

A model tester that wrote none of these changes read the net diff. Each run below is a single one, unless a count is given.

### Weaker, now restored
- consensus `test_bug_898_*` | deleted with its rule, although two of its three cases still hold | restored as `test_bug_1072_*`, which expects no prevote in all three
- simulator `test_bug_889_*` | the clock step of one needed validator replaced that of a third | both now run
- `test_bug_994_rejoin_waits_*` | gained a `trusted_header`, so no case lacked one | the refusal is checked in both cases. By F8, the later rejoin needs the header
- `test_bug_953_*stalls_the_search` | its ten calls became concurrent, so one pause could let all pass | consecutive again. Its six pruned times are stricter

### Weaker, justified by a specified rule
- `vote_checker.rs` | accepts an older block within C8's extension | correct by C8, and stricter without the supermajority's waiver.
  After a process's first failed round it permits the largest extension, so it would miss a wrong level. The seeded subset need not reach the new counter, which a scripted test requires
- simulator `test_bug_898_*` | an expected failure again | justified by the revert (bug 1072). Its seeds and limits are the same, and it has a known issue
- `test_bug_994_emptied_validators_*` | became a test of lagging validators, without the pruned case | F8 forbids the old result. `test_bug_1030_rotated_*` has both cases with a header, and a pruned holder is known issue 1048
- `test_bug_1030_*a_prefix_of_the_kept_branch[False]` | requires a halt until the header is set (F8), and then the same balance | it fails on 913b5352 at the new assertion

### As strict or stricter
- marks removed, with the same assertions or more: 911, 931, 963, 990, 999, 1000, 1004, 1009, 1011, 1016, 1020, 1021, 1029, 1031, 1032, 1036, 1037, 1039 to 1046, 1051 to 1053, 1055, 1057, 1059 and 1060
- `record_former_history` | rotates above the recorded tip | 7 of the 8 earlier cases fail on 913b5352. The other, 1053 in the SDK, also passed there in 1 of 2 runs before this change
- mempool `test_bug_710_*` | expects congestion without a pool | the old value asserted bug 1067, and `test_bug_1067_*` covers the halt
- `test_bug_705_*memory*` | 10 s after the allocation, instead of 20 s after the start | only the set-up lost its limit
- 518, 519, 878, 1034 and 1046 | set-up waits, or parameters instead of a loop | the same workload and limits
- `test_bug_1015_*` | gained a paused holder, also an expected failure. Its set-up accepts a backlog with duplicates | stricter: the final assertion is the same
- 520, 857 and `only_the_history_with_*` | a further case or assertion | stricter. `test_bug_935_*` compares the hashes as its caller does
- `equivocation.rs` | only the proposer signs a second proposal, and an early one waits for its parent | the double votes and the checks are the same
- `mock_network.py` drops a truncated request, `cluster.py` sets `PYTHONPATH`, and the proxies and fixtures gained options | no check changed

### New tests
Each asserts a result. Those of 1087 and 1088 assert only that a false balance is absent, and all four cases fail on 8f40c612 with that balance.

Every new expected failure in Python is non-strict. The 13 cases that CI selects failed as expected in 3 of 3 runs, on 2 cores of a loaded machine.
Rust's `should_panic` is strict. The tests of 898 and 1067 are deterministic, and that of 1084 needs one dial within 60 s.

## After 46adafe2, up to b331af0d

A model tester that wrote none of these changes read the net diff. Runs used the programs of cb42581d or 78cf9691, once each, unless a count is given.

### Weaker or unreliable, now restored
- `test_bug_1097_*` | expects a refusal where it expected a pass on certificates | justified by AR10 while a node answers, and it gained two passes with a trusted header.
  WEAKER for the offline audit, which still passes below a gap and had no case. Both cases pass with one
- `test_bug_1151_*[paused]`, new | SIGSTOP had to arrive within about 70 ms of the executor's start (measured) | the executor now waits for it. It passes, and was not run without the fix
- `test_bug_1165_*`, new | the standby could take the signer before the primary, and the set-up then hung (1 of 1 runs), which fails CI | it waits for the primary, and failed as expected in 4 of 4 runs

### Weaker, justified by a specified rule or a revert
- `test_bug_1015_*` | an expected failure again, whose set-up repeats refused requests | justified by the revert (bugs 1123 to 1125). The workload and the assertion are the same
- `test_bug_1039_pruned_nodes_require_*` | `--to-height=5` is refused, and passes with a trusted header | AR10
- `test_bug_1046_*` | lists the nodes that have the history | AR10. It audits the same heights of the store
- `test_bug_1055_*` | waits until the owner has stored the batch | by the fault model, `pending` precedes any durable copy. No case now rotates before the batch is sealed
- archive `test_bug_1096_*` | lost its assertions on accepted gaps | AR17 removed them. Only the extended `test_bug_1096_late_joiner_*` covers `first_required_height`

### As strict or stricter
- marks removed, with more assertions or cases: 1030 (an earlier header), 1039, 1061 and 1063. The correction of 1061 now follows the journal's rejection
- further cases or tests: 710, 1062, 1065, 1069, 1077, 1081, 1083, 1086, 1098, storage, the mempool, the clients' state, the status page and the alerts
- 889, 953, 994 and 1072 | the previous review's restorations
- `test_bug_317_*` | damages every pack of the segment, and restarts the node before the reads | the same assertions
- `test_bug_1084_*` | 1200 polls instead of 60 s | the same assertion
- `get_first_local_height` | also counts open segments | stricter, also for the assertion of bug 315
- `SharedLink` moved from the test of bug 814, and the executor proxy gained two faults | the same rate and checks
- the equivocation scenarios | fc3058b0 repeated a run that missed its fault, and ae78e253 reverted that | no net change. No defect patch changed

### New tests
Each of the 72 bugs in the known issues has an expected failure and a journal file, every link resolves, and each expected failure has a known issue.
Python's are non-strict. The only new `should_panic`, of bug 1067, is deterministic. Each test that needs an earlier release is extended.

Of the Python cases that CI selects in the changed files, about 180 ran on a loaded machine, and only that of 1165 had an unexpected result.
Those of 1161 (a timeout of 3 s) and 1168 (a deadline of 35 s, of which they took 10 s) depend on the machine's speed, and passed on 2 cores.
The programs lacked the fixes of 1175 to 1178, so the test of 1175 failed at its final assertion, and the command's passing cases of 1176 to 1178 were not run. Nor was any Rust test.

## After b331af0d

Another model tester, who wrote none of these changes, read them.

- `test_bug_928_*` | the fixture repeats the halt until reads pass the barrier | as strict: the same assertions
- `test_no_body_of_version_1_*` | a stale copy need not sign after a later transfer of version 1 | weaker, justified by K23. A new case checks that refusal and the debits
- `test_stale_journal_pays_once_*` | two cases moved to their own chain | as strict: the same assertions
- `test_bug_319_*` | avoids the sector with the last record's header | weaker, justified by a limit of docs/operating/storage.md, which is now an expected failure and a known issue
- `test_api_overload.py[payment-file]` | `pay` gets its lower priority after it has prepared its rows. Beside other tests that took 31 s of the 60 s limit, on d050194c too, and it exceeded the limit once in CI | as strict, by a further reviewer
- `test_stalled_disk_raises_an_alert` | requests the status before the stall | weaker but justified, by a further reviewer, who would rather fix the node: the expected failure of bug 1185 has the excluded case
