# Review: the existing tests that `payments` and `calls` changed

By a model tester who wrote none of them. Read from both diffs. `main`'s versions of the 1801 and group tests were also run on the merged programs, without their expected-failure marks.

| Test | Change | As strict? |
|---|---|---|
| Chaos `resend_submission` | Also retries `overloaded`, within the same 30 s | **No.** Its outcomes are checked as before, but any such 503 used to fail the scenario. The code also covers a failed disk read, an incomplete search, a missing block and every full limit. `overload` and `retention` get the same tolerance as `crash_all`. Retry only the message "not indexed" (and "still fetching blocks" after a state sync), and only for `crash_all` |
| `test_payee_reads_the_state_of_a_posted_hold`, now `..._released_hold` | No longer expected to fail. Adds a void, the SDK's view, and equality with the operator's view | **Almost.** It drops the payee's `receipt POST_ID` with "6 paid", which no other test in that file has. The old test passes, so restore that line |
| `test_groups_with_member_token.py`: `run_as_member` | `--timeout` rises from 10 s to 300 s | **No, in time only.** A result after minutes now passes (rule 5). Both old 3321 tests pass with 10 s, so the fix does not need it. Exit statuses are still exact |
| The same file: `legs.csv` | The foreign leg is first | **Different.** It tests the choice of the proof's leg, but no test of that file has the member's leg first any more. The old order passes. Parametrize it |
| `test_member_prepares_a_group_with_a_foreign_sender` | Gives `--public-key`, as its old docstring allowed, then signs and submits | Stricter. The old command still fails, by design. The `!= 0` for a wrong account would accept any failure |
| The two old 3321 tests | No longer expected to fail. Add the SDK, and a verified proof | Stricter, apart from the timeout |
| `test_bug_3453_cancel_has_no_result_...` | Its setup moved unchanged into `delete_index_runs` | Yes |
| API `fixture.rs` | `is_fetching_history`, false by default | Yes |
| `limits.rs`, `member_token.rs`, `test_client_errors.py`, `test_repeat_with_changed_options.py`, `test_sdk_failover.py`, `process_faults.py` | Only additions and imports | Yes |

Afterwards the retry was narrowed to those two messages, in every scenario, the `receipt` line was restored, and the group tests got both orders of the legs. Their timeout stays at 300 s, because it is not their subject.
