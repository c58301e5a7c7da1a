# Independent checks of the tests changed with bugs 3041 to 3390

Five models read the changes; none had written what it read. The weaker `test_bug_318_*`, `test_client_works_after_fork` and the missing `disk` marks were repaired afterwards.

## Scenarios, status tests and groups

By reading, and one `--short --seed=1` run each of majority-double-sign, split-equivocation and dead-proposer (tenth-of-stake) on the merged programs, which passed. I ran neither the Rust tests nor `scripts/test`.

### fe0798f1

**Equivocation (`send_double_votes`): as strict, with one small exception.** The split cases already required every Byzantine validator's votes for both blocks, and no assertion has changed. Both sides now get them together.
In `relayed`, which requires no double votes, the attacker now sends no round 0 vote if one side never prevotes a value; before, it answered the other side. The function's doc comment still describes the old behaviour.

**dead-proposer: as strict in its subject.** Each window still needs a missed proposal. The limit is 40 heights after the penalty; the largest gap of C5's draw is 21 heights at 7% and 13 at 10% (calculated).
A stall now fails after 32 s (scaled) without a block, instead of about 68 s in all. The limit trusts the product's `until_height`, so an excessive penalty fails only at pytest's 900 s timeout. With many more validators, a small victim's gap can exceed 40.

**Rust status tests: as strict in their subject, slightly looser otherwise.** The implementation is still asserted on the first answer, and the exit status is checked once the node has answered.
A `status` that only sometimes misses a healthy node, or fails in such a run, now passes these tests. Acceptable.

### ef5364e9

**Groups: as strict.** Each test is in exactly one group, `scripts/test` checks the sum and has `pipefail`, and no limit, seed or assertion has changed. Less contention will expose fewer races by chance.

**Data in memory: NOT as strict in these cases.**

1. `test_timed_scenario_meets_its_speed_goal_on_disk` (extended) has no `disk` mark, so under `scripts/test` it now measures tmpfs. It also lacks `timed`, so it runs in `heavy`. Add both marks.
2. `test_full_gateway_day_passes` (extended, "needs 11 GB of disk") now writes to /dev/shm, for which only 4 GiB plus half a GiB per core is checked. Add `disk`.
3. Only four scenarios have the mark. `random-faults`, `testing/history`, `testing/archive`, `testing/system/recovery`, `crates/cli/tests/node_storage.rs` and the storage crates' `--lib` tests now have an instant `fsync` and a `posix_fadvise` without effect.
   Their assertions are unchanged, but a kill rarely arrives during a sync. Mark at least `random-faults` as `disk`.

The other assertions lose nothing: SIGKILL never dropped the page cache, this machine's tmpfs has birth times, and the timed scenarios already ran in memory.

**`Cluster` keeping a failure's files: as strict.** It suppresses no exception.

## Read errors

By reading; no Rust test was built or run. Paths are below `crates/storage/storage/tests/`.

| Test | Verdict |
|---|---|
| `power_loss/io_errors.rs`: `a_block_on_a_bad_sector_is_listed_as_missing` | **Stricter.** `Ok(None)` became the exact `BlockUnavailable { height: 2 }`, as the new rule requires. It keeps the gap assertion, and adds the required gap, the replacement and a reopening |
| `test_bug_318_bad_sector_under_record_headers_costs_only_those_blocks` | **Weaker in one respect.** `.unwrap()` required an exact result for the hidden blocks; `matches!(.., Ok(Some(_)))` accepts any error, and also `Ok(None)`, which is the 410 that the fix must prevent. The range 48..64 is unchanged, and the new `missing_block_count` assertion is stricter. Require `Err(BlockUnavailable { height })` for the others |
| `test_bug_319_bad_sector_in_the_last_batch_segment_does_not_prevent_a_start` | **Stricter.** An exact error replaces `Ok(None)`, and height 1 must be listed as incomplete. The start and block 13 are checked as before |
| `scrub.rs`: `the_scrub_withdraws_an_older_checkpoint_and_reports_the_newest` | **As strict for the withdrawal, weaker for cleanup.** It still requires one served checkpoint and an undamaged state. "Deleted" became "exists", as 3200 intends, but it does not check that the next checkpoint deletes the damaged files, which the journal states |
| `power_loss/disk.rs`, `power_loss/main.rs` | **Unchanged in strictness.** They add an outage hook, which is inactive without an `Outage`, and a module |
| `ledger/fixture.rs`, `support/mod.rs` | **Unchanged.** `copy_directory` moved verbatim |
| `testing/defects/{batch,block,membership}-log-not-rewritten.patch` | **Unchanged.** Only context lines and offsets differ; the mutations and `Expect:` lines are the same. All three pass `git apply --check` |

Of the new tests, `test_bug_3123_*` covers only the helper `search_local_first` with closures, so it would pass if `get_balance` stopped calling it.
None has an unreadable block without an index run (3370), or a cut-off above one (3371).

## Backfill and the archive store

By reading; no Rust test was run. No assertion was deleted. Three tests are slightly weaker, and none hides a failure.

### 59df63e2

- `network/src/tests/mod.rs`, `the_hello_encoding_is_frozen`: **as strict.** Still byte-exact, without `listen_port`. The frozen bytes changed within wire version 5, which is acceptable only while it is unreleased.
- `mesh/requests.rs`, `sizes_are_accepted_up_to_their_limits`: **as strict.** Only a comment changed. Its last request now uses a reverse connection.
- `sync/backfill.rs`, the five tests without a bug number, and those of bugs 302 and 308: **as strict.** One more argument. The responders still see each request of a list.
- `sync/fixture.rs`: **slightly weaker.** `requests` records only the first request of a list, and a list has one delay whatever its size. So no test has a transfer time that depends on the response's size (see find 3380).
- `test_bug_320`: **slightly weaker.** Its bound of 266 now counts exchanges, not requested blocks. It still detects a search of 250 peers for each block.
- `test_bug_803`: **assertion as strict, coverage lower.** The paused clock removes a race. But blocks 7 to 1 can now be one list or window, so a peer that is selected once gets heights below 4 and fails the test, and one that is not selected passes it with fewer selections than before.

### 5b593f42

- `fixture.rs`, `abandon_missing_history`, used by `archive_without_batches`, `gap_delays_the_upload_...` and the tests of bugs 307, 316 and 838: **as strict, for the new rule.** They also set `first_required_height`, which AR3 now needs for a release above a gap. The assertions are unchanged, and `test_bug_3084_*` cover the default. It sets the uploader's copy only, not the configuration that AR17 reads.
- `test_bug_883`: **as strict.** The failing step is now a failed upload instead of the false report of 3089. `error_count == 1` still proves both a failure and a recovery within one delay.
- `test_archive_gap_repair.py` (838): **as strict.** `first_required_height = 129` only creates the gap, and is removed before the checked phase.
- `test_archived_payment_survives_the_restore_of_plain_copies`: **as strict.** A docstring became a marker.
- `test_two_certified_blocks_in_the_store_stop_the_node`: **as strict.** The deletion of the catalogs is set-up for the second branch. `restore_backups` follows before the unchanged assertions.

### New test with a gap

`test_bug_3083_outdated_copy_...` releases every volume first, so it omits the default case: a copy that lacks only unreleased volumes (find 3381).

## Linearizable reads

**`crates/cli/tests/operations/swap.rs`, `operators_commands_work_on_a_new_machine_while_the_majority_is_down`: weaker for one command, by design.**
`membership list` became `membership list --allow-stale`. The other commands and all assertions are unchanged.
Plain `membership list` now fails after 30 s in that halt (measured; it has no `--timeout`). Neither this test nor the new partition test asserts that refusal or the command's warning.

**`testing/system/audit/test_header_command_in_halt.py` (bug 938): the same assertions, but a weaker guarantee, by design.**
`header` became `header --allow-stale`. Exit status, warning, height and the flagless `header HEIGHT` are still checked.
- The warning is now printed whenever the flag is given, so that assertion no longer shows that the command detected the halt.
- Bug 938's original command fails again. The operator guide names the flag, but the node's message (`state_sync/trust.rs:40`) and `deploy/alerts.yml:172` still say `qledger header`.
  The command's error suggests `min_height=N`, which is no option of it, and never `--allow-stale`. `journal/bugs/938` still describes the fallback.

**`crates/node/api/tests/api/client_state.rs` and `sdk/python/tests/test_sdk_state.py`: as strict as before.** They only gain tests (and one import).

**New test, `test_reads_at_partitioned_node.py`.** It asserts only `returncode != 0`. For `receipt` of a hold, status 1 would mean voided or expired, so it should require 3 (measured: 3).

## Python tests under stalls

By a model that wrote none of the changes. By reading only, at 8991e48e; no test was run.
All changes are accepted except one, `test_client_works_after_fork`. None adds a skip or changes a seed or workload.

| Test | Verdict | Reason |
|---|---|---|
| `test_lying_node_is_detected`, `iterate_timeouts` | Accepted | A client that accepts the lie fails the test in any attempt: the command must exit with an error and no output, and the SDK must raise. Each client must still give its unchanged message. Exhausting the timeouts (3, 12, 48, 192 s) raises `TimeoutError`. See the notes |
| `test_client_works_after_fork` | **Weaker** | `timeout_s` was 10, equal to the default `request_timeout_s`, so a request that hung for its whole timeout failed the payment. With 30 s, a child that loses a response on an inherited connection can repeat the request and pass. That is the test's subject. Repair: also pass `request_timeout_s=30` |
| `test_no_sending_path_*` | Accepted | Only the set-up and the last check have longer timeouts, and the faults keep theirs. The guard against a hung process grows from 120 s to `timeout_s + 120`, also in fault runs |
| `test_*_behind_nginx`, `test_api_passes_schemathesis` | Accepted | Schemathesis keeps its limits and options. The other tests now use the default limits, with the same assertions |
| `test_expiry_is_reported_only_if_no_retry_can_settle` | Accepted | `[False]` is unchanged. `[True]` still requires status 1 while the nodes are paused, and the balance checks are unchanged. It no longer bounds the proof's latency, which was not its subject |
| `test_racing_clients_*` | Accepted | The same eight clients race. Only the one that must succeed has a longer timeout |
| `test_stream_from_before_fork_*` | Accepted | It requires the specific `RuntimeError`, which a timeout does not give |
| `test_new_headers_do_not_evict_*` | Accepted | Bug 517 fails at any timeout, and the assertion on requested paths is unchanged |
| `test_outage_hides_no_branch_*` | Accepted | The outage is permanent, and only `ConflictError` passes |
| Marked `timed`: the tests of bugs 514, 516, 975 and 1086 (two), and `test_idle_client_with_a_pruned_trusted_header_reads` | Accepted | The bodies and limits are unchanged, and CI runs that group. The test of bug 975 passed only 14 of 15 runs under stalls: the mark does not fix the open bug 3241 |
| `test_bug_318_*` | Accepted, stricter | da3c13ed counted any error as an unreadable block, which was weaker. df103500 allows only `BlockUnavailable`, rejects `Ok(None)`, and keeps the added check of `missing_block_count`. The range 48..64 is unchanged |
| Marks in `test_scenarios.py` | Accepted | `long-halt` is `timed` but not in `TIMED_SCENARIOS`, so it does not get `--ignore-speed-goals`. The `disk` marks and those of the extended tests deselect nothing. The seed and arguments are unchanged |

### Notes on `test_lying_node_is_detected`

- The loop continues after a timeout in which each falsified path was requested once. That is weaker than the docstring of `iterate_timeouts`, by which the timeout preceded the fault.
  A client that only sometimes hangs after one lie, or takes up to 192 s to refuse it, can now pass. One that always hangs, or ever returns the false answer, cannot.
- A correct client that repeats a request for another reason, such as its request timeout of 10 s, and then times out, fails the assertion on distinct paths. That is a possible false failure, not a false pass.
