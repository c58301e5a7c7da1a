# Python tests under injected stalls

Model-written, and not yet checked by a second reader. Injected stalls stop all of a test's processes for 30% of the time, each time for up to the duration in the table.
Three to six copies shared three cores. All counts are measured, on the programs of 38d78ad4 unless a row says otherwise.

## Tests that failed in CI

| Test | Cause | Repair | Passed runs |
|---|---|---|---|
| `test_lying_node_is_detected` | Not reproduced. By CI's message, the timeout of 8 s preceded the lie. The command's proxy shared an interpreter lock with the SDK's hashing | The clients run in sequence. The timeout starts at 3 s, and grows only if the error is a timeout and the proxy shows that the client never repeated the falsified request. Every attempt must fail without output, and the messages are unchanged | `holds` 22 of 22, the other cases 4 of 4 (2.5 s) |
| `test_no_sending_path_*[paid-False]` | The set-up's payments had a timeout of 60 s. With syncs of 2.5 s they take 78 to 115 s, and 27 of 42 gave CI's assertion. Stalls alone did not. CI's output does not show whether its disk was slow | The set-up and the last check use `SETUP_TIMEOUT_S`. All 42 payments then settled with those syncs. The faults' timeouts are unchanged | 18 of 18 (2.5 s), and 2 of 2 before the repair |
| Both `*_behind_nginx` | Schemathesis's limit of 200 ms also bounded their read barriers. Raw requests already repeated such a refusal | Schemathesis has its own devnet | 24 of 24 (2.5 s) |
| `test_recovery_guide_restarts_the_chain` | Bug 1600 | Fixed earlier | 24 of 24 (2.5 s) |
| `test_payment_needs_only_its_submission` | Its proxy dropped a header | [Repaired earlier](changed-tests-version-4/ci.md) | 24 of 24 (2.5 s) |
| `test_overload_*[bulks]` | Speed goals | Repaired earlier, and `timed` | 6 of 6 (0.6 s), 15 of 15 (2.5 s) |
| `test_upgrade_is_fast_with_many_carried_hashes` | An absolute CPU time | Replaced earlier by a count of instructions | Not repeated |
| Both tests of bug 809 | **Not established**, and not reproduced | None | 14 of 14 (2.5 s) |

With syncs of 0.3 s, the 42 concurrent `account open` commands in the set-up of `test_no_sending_path_*` time out on their shared state directory. That is unchanged: CI now keeps these files in memory.

## Tests that failed under the stalls

| Test | Cause | Repair | Runs (0.6 s) |
|---|---|---|---|
| Bug 975 | [Bug 3240](../bugs/3240-signer-request-has-no-deadline.md), and the open [bug 3241](../bugs/3241-peers-refuse-forwards-of-a-node-without-signer.md) | The first is fixed. The test is `timed`, because the node has 2 s to forward | 1 of 8 passed before, and 14 of 15 with the fix |
| `test_node_that_is_cut_off_from_its_signer_passes_on_a_large_intake` | Probably bugs 3240 and 3251 | The test is unchanged | 15 of 15 with both fixes |
| Bug 874 | Bug 3251 | The test is unchanged | 10 of 10 with both fixes |
| Bug 1161, now `test_idle_client_with_a_pruned_trusted_header_reads` | Its subject is a timeout of 2 to 5 s | `timed` | 6 of 6, of all six cases |

Two further runs ended without output just after their start, for an unknown reason, and are not counted.

## The same mistakes elsewhere

These were found by reading.

| Test | Change |
|---|---|
| `test_slow_node_fails_no_repeated_post`, `test_slow_node_fails_no_payment_with_a_short_timeout`, `test_slow_header_delays_no_payment`, `test_claimed_receipt_in_a_pruned_block_fails_no_batch` | `timed`, with the same limits: each call must succeed within 3 or 4 s |
| `test_expiry_is_reported_only_if_no_retry_can_settle[True]` | The two commands that must prove an expiry have `SETUP_TIMEOUT_S` instead of 2 s |
| `test_racing_clients_*` (the client that must succeed), `test_stream_from_before_fork_*`, `test_new_headers_do_not_evict_*`, `test_outage_hides_no_branch_*`, `test_client_works_after_fork` | The default timeout instead of 3 or 10 s, which was not their subject |

Not changed: the tests that must reach a lie within 2 to 4 s, in `test_sdk_lying_nodes.py`, `test_sdk_state.py`, `test_sdk_payments.py`, `test_order_outcomes.py` and `test_banking_rules.py`. They passed one run of the whole suite with stalls of 0.6 s.
