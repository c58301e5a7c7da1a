# Review of the tests changed after the uneven stalls, and of eight fixes

A model reviewer that wrote none of these changes read the difference between 794929cc and 81234719. It built and ran nothing, so no finding here is reproduced.

## Changed tests

A fault test must keep its limits, timing and workload, unless a replacement is as strict. No seed has changed.

| Test or helper | Verdict | Reason | Can the change fail intermittently? |
|---|---|---|---|
| `byzantine-collectors` | Weaker | CI no longer enforces the median interval. The new count shows only waits for collectors, and was not tried against a node without the fallback of R6 | Rarely. `vote_observer.rs:28` writes a line in three parts, and the scenario parses the logs of running nodes. A line without its height fails it. One write of a whole line repairs that |
| `split-equivocation`, `majority-double-sign` | Weaker | The round timeout is 8 s in the split cases, so no case asserts a split with the default timeouts. The assertions are unchanged | No cause found |
| `SharedLink` | Weaker | The workload changed. Smaller segments remove the queueing delay at which the SDK copied its upload. A real link of 300 kbit/s can have that delay, and the SDK is unchanged in this respect. Catching up after a stall is a sound correction | No cause found |
| `copied-disks` | Weaker | The majority is now killed after a halt, and no longer under load together with the others. An intact node that lacks transactions is no longer covered. The assertions are unchanged | No cause found |
| `restart_chain` | Weaker | A retry was added, for up to 300 s. It is narrow: one refusal, and only after the head has moved | No cause found |
| `a_stopped_peer_is_reported_at_once_and_redialed_when_it_returns` | Weaker under lag, as strict without | The limit has 9 times the lag of the whole test. N10 justifies the factor, but the meter adds a thread's and a task's lag | Less than before |
| `test_node_keeps_its_primary_while_the_named_target_hangs` | Weaker | The round timeout changed to 4 s, so a failed round is no longer covered. The assertions are unchanged | Yes. A gap of 1.9 s between blocks still fails it, as its author says |
| `test_batches_of_the_only_holder_settle_after_rotations` | Weaker | The silence timeout is an hour, so the peers no longer close the silent owner's sessions. The assertions are unchanged | No cause found |
| Scenarios that resume after a dispute | Slightly weaker | The wait has a second, more lenient condition. Where the backlog is kept, the later check of the resend height compensates. Elsewhere nothing does | Possibly. An earlier end of the wait leaves less time for the 3 further blocks |
| `lost-batches`, `isolated-witness`, the equivocation scenarios | Weaker only in the set-up | The former total timeout now applies to each block. The bound in heights is equal | No cause found |
| `test_order_repeats.py` | Weaker only in the set-up | A fifth attempt with a timeout of 300 s was added, so a command that submits nothing for 60 s now passes. Every attempt must still report `unknown` | No. That attempt can last the whole 300 s |
| `disaster-recovery --case backup-newest` | Weaker only in the set-up | The backup is repeated until it is complete, so an incomplete newest backup is no longer covered. The assertions are unchanged | No cause found |
| `test_transfers_accepted_with_a_paused_signer_settle` | As strict | Only the start order differs | No new cause |
| `test_bug_3240_*` | As strict | The handshake moved into a function | No |
| `test_observers_of_one_relay_answer_consecutive_reads` | As strict | Its limits are unchanged, and the mark lowers the load beside it | Yes, as before |
| `test_amounts_stay_on_one_line_at_390_pixels` | Stricter | It also requires a visible cell | No cause found |
| `test_manifest_that_was_not_needed_reverts_no_later_block` | As strict | One added wait | No |
| `NodePair.start_spare` | As strict | One added wait. A spare at height 0 is no longer covered | No |

Neither list names the changes to `test_order_history.py`, `test_payment_files.py`, `test_reused_references.py` and `interrupted_download_resumes_and_repairs_damage`. They follow changes of the product.

## Fixes

| Commit | Verdict |
|---|---|
| 04858d99, payments | Three ways to pay twice remain (1 to 3). No leak, crash or hang was found |
| 866313b8, swap check | Correct for its case, but incomplete (4) |
| 59fdf0d5 and 7ba2b5df, forwards | No new bug found. The recorded limit remains: what no peer takes within 2 s is dropped |
| 4225d91b and efbd785e, sync | No bug found. The replica discards a download that the ledger has passed, and the divisor is at least 1 |
| 43fdf095, hold table | No bug found. Each loaded chunk supplies the root that is verified |
| 6ac88b4b, draining lanes | No bug found. The loop ends, and the draining lanes keep their quarter |

1. **A short statement page counts as complete** (`crates/cli/src/commands/pay/other_senders.rs:169`; high confidence).
   A node ends a page before a gap in its history (`crates/node/api/src/routes/accounts.rs:187`). The search then sets `unread.end = after_entry`, and never reads the entries after the gap, which are the newest.
   The trigger is a node with older entries of the recipient, a gap from a state sync, and the paid row after that gap. The file is then run with another `--from` on another machine, and is paid again, although that node stores the entry.
   O18 does not allow this. The smallest fix is to search the rest of the range too, from `next_after_entry`, whenever a page is short.
2. **Missing history at one node counts as no payment** (same file, line 167; high confidence, and O18 records it).
   A node that has just synced its state answers `history_unavailable` for every entry. The search returns an empty list and asks no other node, so the file is paid again, although the other listed nodes have the entry.
   The smallest fix is to ask the other nodes if any entry was unavailable, and to accept an incomplete list only then.
3. **A matching entry without a receipt counts as no payment** (same file, line 152; medium confidence, and a narrow trigger).
   `find_references` uses the client's verified height, not the entry's. If the node that showed the entry then fails, and the others lag or lack that block, the result is `None` and the file is paid.
   The smallest fix is to report an incomplete search in this case. Its cost is that a lying node can delay a run until it is no longer listed.
4. **`swap` still skips its check in some delays** (`crates/cli/src/commands/swap/availability.rs:89`; medium confidence).
   If one validator prevotes another result while a sufficient quorum is only slow, `prevoters.len()` is 2. The reported halt then skips the check, and the swap can halt the chain as in bug 3430.
   The smallest fix is to ask whether the prevoters of any one result form a quorum with the available validators that have not prevoted.

## What followed

- Finding 1 is fixed as [bug 3458](../bugs/3458-gap-hides-a-paid-row.md), and the collectors' line is one write. Findings 2 to 4 are in the known issues.
- After the two reviews below, the long round timeout applies only to the cases that need a split, and the timeout of 300 s only to the set-up step.
- **The other weaker tests stay as they are.** Each had failed under stalls or was found by reading, and no strict replacement was built.

## An earlier review by a model tester: sync, restart and lanes

| Test | Change | Verdict |
|---|---|---|
| `testing/chaos/src/scenarios/equivocation.rs`: `split-equivocation`, cases `split`, `collectors` | Round timeouts become 8,000 ms on all nodes | **Weaker in one check.** The split is now certain, and the no-fork checks are as strict. But `MAX_HONEST_BLOCKS_WITHOUT_EVIDENCE = 4` counts blocks, and the failed round now gives the evidence seconds to spread before the first block, so late gossip or late detection passes. It is a timing change (rule 5), and its commit has no journal entry. Keep one case at the default timeouts that asserts the evidence bound |
| The same, cases `late-reveal`, `omitted-evidence`, `relayed` | The same, because the setting is in `run_relayed_attack` | **Weaker, without need.** They never call `wait_for_double_votes`, so the stated reason does not apply. No case of this scenario (B5, B7) now runs at the default timeouts, and `relayed` no longer has unmodified settings. Apply the timeout only where `is_split` holds, and in `majority-double-sign` |
| The same, `majority-double-sign` | The same | As strict: a longer round gives the attacker more time for two certificates |
| `testing/chaos/src/byzantine/sync_lie.rs` | The forged manifest uses the range format | As strict. It decodes only range 0, so above 4 MiB `forge_manifest` would return `None` and not lie; no scenario has such a manifest |
| `testing/system/failover/test_transfers_with_unresponsive_signer.py`, existing tests | The helper gains `peer_sync_delay_ms=0` and another start order | As strict: same load, signals and `lost_count == 0` |
| `sdk/python/tests/test_order_repeats.py` | `TIMEOUTS_S` gains a fifth attempt of 300 s | **Slightly weaker on liveness, as strict on outcomes.** It is a raised limit (rule 5): "submitted nothing in 60 s" is the failure that found bug 3400, and would now probably pass. It also affects `find_wrong_outcome`. The journal shows that the K9 fix suffices (45 s in all), so revert the constant. The added request counts are fine |
| `sdk/python/tests/test_sdk_failover.py`, `api/client_failover.rs` | New tests only | Existing tests are unchanged |
| `node/src/tests.rs`: `forged_or_replayed_batches_do_not_use_the_owners_budget` | Sets `has_replica` | As strict, and required to reach the verification queue |
| `sync/state_sync.rs`: `interrupted_download_resumes_and_repairs_damage` | Stalls after 2 chunks instead of 3; compares the exact served indexes instead of a count | As strict: one retained chunk instead of two, but the exact set is asserted |
| `sync/state_sync.rs`: `release_timer_...`, `server_answers_absent_items_...`, `test_bug_709_...` | `index: 0`; one more absent case | As strict; the second is stricter |
| `sync/fixture.rs` | Closure for the local height, `is_lagging` (default false), a new seed | As strict. `count_chunk_requests` now counts a list once; its remaining existing uses only compare with 0 |
| `mempool/tests/cut.rs`, `rate_quota.rs` | Empty `draining_lanes` | As strict. The existing returning-lane tests leave it empty, a combination that the node never builds (returning lanes are normally draining too) |
| `replica/.../catch_up.rs`, `forwarding.rs`, `block_sync/tests.rs`, `peers.rs`, `state/tests/{seals,state}.rs`, `ledger/recovery.rs`, `backfill_progress.rs` | New tests and imports only | Existing tests are unchanged |

No test pins the sync messages' encoding to the wire version. They changed within the unreleased version 5, so builds from before and after that change cannot sync from each other.

## An earlier review by a model tester: payments and clients

### f9997c30
- `test_repeat_with_changed_options.py`: **stricter.** Both expected failures became passing tests that keep the balance assertion and add exit statuses, holds, groups, cancels, bulks and both machines. The 3330 test now reads the sender's balance, which is equivalent. 
- `test_order_history.py`: **as strict.** Only the batch id differs for each sender. The first run and its repeats share it, and no assertion changed.
- `test_payment_files.py`: **as strict.** The fixture deletes stored batches only before a test, so the state within a test is intact. No assertion changed.
- `test_reused_references.py` (bug 1344): **same assertions, narrower coverage.** The second hold is now dated by its UUIDv7, so a lookup by reference finds it through `derive_order`. Two holds with one undated reference, which older history or a pruned entry node can still produce, are no longer covered here. It also gains a real-time limit: the second hold expires 65 s after the test's start. It relies on a documented gap of O17. I could not check that it still fails without the fix of 1344.
- `operations/exactly_once.rs`: one test added, none changed.

### 2bca4950
- `test_order_repeats.py`: **less strict in one respect.** `TIMEOUTS_S` gains 300 s. That is harmless in `capture_submission`, which is setup. But `find_wrong_outcome` uses the same tuple: a repeat of a paid order that stayed unknown for 60 s before any fault failed the test, and now gets a fifth try of 300 s. The checks for wrong outcomes are unchanged. That changes a fault test's limit; use the longer tuple only in `capture_submission`, or justify it.
- `test_sdk_failover.py`, `api/client_failover.rs`: one test added to each, none changed. `test_lagging_node.py` is new.
