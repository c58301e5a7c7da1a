# Review of the changed tests

Model-written, by an instance that wrote none of the changes. It covers d329190 to 82b1597, by reading only: nothing was built or run.
It judges every existing test, checker, simulator rule, chaos scenario, fixture and defect patch that changed, and the exemptions
in new checks. Of the committed binary fixtures, only the tests that open them were read. The last section covers the commits after 59eac50,
and says which findings remain.

## Weaker

| # | Test | Loss | Smallest restoration |
|---|---|---|---|
| 1 | `lane_latency.rs`, the seven new fault tests | 21ded09 dropped `max_ms < 1000` without a reason. Its two new bounds leave 1% of the transfers unbounded | Assert all four bounds |
| 2 | `expired_row_is_signed_again` | Deleted with signing under rule version 1. No test has `pay` finish a version 2 row that was refused and then expired | Port it to a short window |
| 3 | `fair_share/tests.rs` | defdb86 relaxed three new bounds inside a code change. The heavy rate fell from 50,000 to 45,000, although the journal reports 60,000. A sole client's refusals rose from 0 to 105,000 at any time, although the comment allows only the first 0.3 s. Its 10 s pause was dropped | Restore 50,000. Assert when refusals may occur: D2 allows them at a step and behind a backlog, and D5 forbids them in a halt |
| 4 | `request_behind_a_stalled_admission_is_refused` | Deleted with its file, but the timeout that it tested remains | Move it to `budget.rs` |
| 5 | `a_damaged_checkpoint_falls_back_to_the_previous_one`, and the scrub's test of an older checkpoint | They damage the manifest instead of account data, because shared files no longer have a fallback. The new test that damages every file always has the genesis state and the whole log | Damage a shared part under a pruned log ([the finding](early-proposals-and-compact-storage.md)) |
| 6 | `MAX_BYTES_PER_HASH` | Still 64, as ede89fc raised it from 40. Executors take 41 to 43 | Lower it to 44, and report the miss of 40 |
| 7 | `test_resent_transfer_counts_as_one_pending` | Unchanged, but 2c14e42 deleted the counter that it tests, so it cannot pass | Restore the counter, or state on the page and in the test that copies count |

## Justified by a specified change

| Test | Reason |
|---|---|
| The flood test's lower bound, 4,760 to 4,061 | It shows only that the flood was real, and is now derived: above the lane's own quota. The upper bound, which is the promise, is unchanged, and five seeds run instead of one |
| Its honest transfers, 800 to 700 | The count is random, with mean 900 and standard deviation 40. The run already fails on any lost transfer, and the new limit of 10 refusals tests starvation directly |
| Three rejection-budget tests | The budgets are gone (D1 to D6), and a new test asserts the opposite. The forgery test now covers openings |
| `forwarding.rs`: no retry at three lanes, and a burst uses the own lane | C27. Counts are still exact |
| `rate_quota.rs`, `batch_fetches.rs`, `relay_tree.rs` | C32 charges at admission with a stated slack, C29 needs the owner's signature for a suspicion, and C28 skips slow relays |
| The state's overlay halves at each checkpoint | Checkpoints are incremental. The overlay must still reach 0, and a new test bounds it over 24 checkpoints |
| Read barrier: the tests of the fallback, and readiness | L3 has no fallback, and no minority may confirm. L6 separates readiness; isolation has its own test. The chaos scenario now waits for the reported isolation before it asks for readiness, but not before it reads |
| Consensus: a timeout for an absent proposer; the sync before the prevote; the disputed cut | C13, C9 and C7. `durable_prevotes.rs` covers both phases |
| The signer's early proposal, and the simulator's rule for it | G7 closes the round after a restart. A second proposal is refused before and after it |
| Collector counts | R1. 11 of 36 validators are still Byzantine |
| Version 1 cases of `pay`, of its journal's syncs and of the upgrade; `expiry_confirmation_count`; the batch marker | K20 signs nothing under version 1, and the option is gone. Old journals, references and markers have new tests |
| `rule_changes.rs` at 50 ms; `node check` without its signer; `after_entry` of 2^63; exit statuses of `receipt`; halt texts | Each asserts the new behaviour exactly |

## As strict or stricter

- The three older `lane_latency.rs` tests keep their bounds.
- Power-loss tests keep every assertion, and a third of their blocks now derive receipts from batches.
- Block, batch and index damage tests aim at the same records in the compact formats. The writeback test keeps its bound.
- Nine defect patches follow moved code. `prevote-before-batch-sync` replaces the precommit patch. Every seed's scenario changed, so only a full run of `check_defects.py` shows that they are still detected.
- The tests of audit checks, peer budgets and upgrade readiness moved with their code. The page's mocked hold states became tests on real nodes.
- The history checker only learns the new body encoding. `bench` keeps its checks of results, and flags a receipt for a retired row.
- A missing program now skips its tests, by name. CI sets `QLEDGER_TEST_NO_SKIPS`, which makes that a failure.

## Exemptions in new checks

| Exemption | Verdict |
|---|---|
| C9 skips a prevote at a height that the node has already finalized | Sound: that height is decided. Precommits are never exempt |
| `LockedBlockDestroyed` excuses progress | Narrow: a mass restore destroyed a batch of the highest lock at the next height, and no disk has it. Safety checks still apply. Nothing bounds its count |
| Reads are unchecked when a Byzantine implementation holds a third of the stake | Outside the fault model for reads, as before |
| Simulated latency omits the faulty machines' own clients | Reasonable, because these clients do not fail over. `faulty_p99_ms` has no bound |
| `lost-batches` accepts either block in `lost-log` | Correct with one small validator locked. Finality must resume |
| `client-failover` bounds no latency, and `test_api_overload.py` only the median, at twice the usual | They check results. Neither shows a p99 target |
| `bench` ignores `duplicate` receipts for single calls with retries | Sound: they have no effect, and balances are still replayed |
| `bench` adds a failed group's legs to the next receipt's amount | Slightly wide: the next receipt need not be a leg of that group |

No new test is without an assertion.

## Tests that earlier commits weakened

| Commit | State |
|---|---|
| c225d5f, c93c08d: slow reads were exempt | Restored |
| c616cb3: no seed ran the defaults | Restored: over 300 of 600 seeds must |
| 25f8c75: a blocked lane was expected | Restored: it must recover without a block |
| c983d81, b1b487a: state installation was exempt | Restored: required in the subset, and in 40 of 40 scripted runs |
| ede89fc: 64 bytes per hash | Not restored (6) |
| 44b290e: benchmark reads skip the barrier | `bench` measures both kinds. The README does not say which its figure is |

## From 59eac50 to 82b1597

| # | State |
|---|---|
| 1, 2, 3 | Restored: be3e8f0, e76e3f9, c02e3eb |
| 4 | Restored in `budget.rs`. The deleted file's 1 s timeout and adaptive window had been lost too. The `overload` scenario found that, and both are back |
| 5 | Restored for a checkpoint's own account records, and every file is now damaged without a log. The guarantee stays weaker than in d329190: with pruned history, damage to a shared file needs a peer or a backup. `docs/operating/storage.md` says so |
| 6 | **Open** |
| 7 | The page and the test now count copies, as `docs/reference/api.md` specifies |

The README still does not say that its 45,000 reads/s used `min_height`.

| Change | Verdict |
|---|---|
| The simulator's state sync asks every connected peer after the heal, which made seed 40,020,502 pass | Justified: the model was wrong. Y6 and the node ask every connected peer. No check or timeout changed |
| Seed 40,092,996 failed C9 | The product was fixed, and the exemption was not widened |
| The history checker accepts refusal 11 | Justified: the recorder sends no waiver, and the refusal is valid only for a unique body at a node that lost its disk. A doctored history tests each side. Without a fault log, any node may give it. Refusal 7 is now a violation |
| `overload` counts `rate_limited` as a refusal, and a resend retries it for 30 s | Justified by D6. A refusal still needs a retry hint and a p99 of 3 s, and every admitted transfer must execute. The retry applies to every scenario's resends |
| The frozen hello has wire version 3 | Justified. Only the version byte changed |
| The shared-file test calls `open_with_full_replay` | As strict: a new test on real nodes shows the replay without an operator. Its shorter blocks change no assertion |
| `random-faults` derives its rules from the block interval | As strict |
| `test_signing_paths.py` expects two debits when every listed node lies | A positive control outside the fault model. Its case for the previous client runs only with `QLEDGER_PREVIOUS_PROGRAM` |
| `sdk_gateways.py` accepts unknown outcomes | Sound for safety. It requires some settled payment and streamed block, and bounds no unknown share |

The admission window's adaptation has no test but `overload`, as before. A paced request holds its reservation until its last slice, and at the smallest
window 1,536 transactions take all of it. Another heavy flow may then wait 1 s and be refused. No test covers that case.

## The latency ratio in `test_api_overload.py`

1caf297 removed the bound of twice the usual median, which had failed at 2.04 and 2.10 in the parallel suite. A model that wrote neither version checked the change.

**The bound was wrong: it measured CPU contention too.** As a control, a second devnet without an overload ran on the same cores at the same time.
On two cores its light member also exceeded the bound, which no admission rule can prevent. The table gives latency beside bulks over the usual latency
(measured, four runs per row, on a machine that ran other tests).

| Cores; light rate | Overloaded devnet: p50; p99 | Control devnet: p50; p99 |
|---|---|---|
| 2; 200/s | 3.2-5.8; 3.0-9.0 | 2.2-3.5; 1.9-4.2 |
| 6; 3,000/s | 1.47-1.58; 1.42-1.49 | 1.10-1.18; 1.08-1.22 |

Contention does not explain everything: the overloaded devnet was slower than the control in all eight runs. None shows the target of 1.3 times the usual p99 on one machine.

**The replacement was weaker, and is now corrected.**

| In 1caf297 | Now |
|---|---|
| Some transaction is paced, which one probe satisfies | Without the probes, each entry node paced at least as many heavy transactions as it admitted. For `pay`, only the light member's node is checked (D3). A node with only the light member paces none |
| The heavy rate is above 0 | Above 8,000/s again. Two cores give over 34,000/s |
| Some probe is refused | The median refusal takes under 50 ms again. Two cores give 2 to 6 ms |

With the overload started 2 s before any light flow, 42% and 54% of the first entry node's admissions were not paced. The assertions of 1caf297 held, and the new one failed.
No product code was mutated. The test passed four of four runs on two cores. It assumes no halt of 3.4 s, which ends pacing (D5).

No test now bounds the light member's latency on real nodes. `fair_share/tests.rs` bounds its p99 at 1.3 times, but applies the release times itself,
so it does not cover the waits, slices and separate threads of `admission.rs`.

## After 82b1597

Another model reviewer read the later test changes. c6e3798 is as strict, and 6be94d7 stricter. **The overload test is not as strict as its first version:** its light member
sends 200/s instead of 15,000/s, and no test bounds that member's latency on real nodes.

## After 604e341

A model that wrote none of these changes reviewed them through 4bf4db58.

**Weaker, and now restored.** The product passes each restored test.

| Change | Restoration |
|---|---|
| The mesh's liveness limits grew by the lag of the nodes' own runtime thread, so a blocking call extended its own limit | Only time spent running or waiting for a core counts. A sleep of 700 ms in the disconnection handler passed before, and fails now. A busy loop still counts as lag |
| The scrub test truncated a manifest instead of flipping one bit | The bit flip, without parity |
| `sharded`'s payment log could keep 6 bucket lengths instead of 4 | 4 |
| The races of `pay` delayed only the copy's row, not its first submission | Two cases delay the marker too |
| The retry of every signing path moved to a chain that was never upgraded | It runs on both chains |

**Still weaker**

- Five timed scenarios keep their files in `/dev/shm` under pytest, so the suite no longer sees an `fsync` added to their critical path. Their limits and seeds are unchanged.
  On disk, other tests' writes had failed `overload`. Each passed one run on disk with seed 1, at a load average above 100 (measured).
- The races of `pay` and the member commands no longer run just after an upgrade, where K26 refuses new orders beside a dead node.
- The fuzz target `sync_response` decodes a whole block, and skips the new range prefix. `block_ranges.rs` tests false lengths.

**As strict, or justified**

| Change | Verdict |
|---|---|
| `scripts/test` runs Rust targets in parallel | Cargo's unit graphs for its 61 options hold the same 154 test units as `cargo test --workspace`, each once and with the same features. Only the build of nine examples is gone; they have no tests, and Clippy checks them. `.ci/run` keeps every step |
| `lost-batches` repeats its injection up to four times | Only an attempt whose fault did not occur is repeated. The checks after the fault are unchanged. The repetition has not been seen to run |
| `every-copy` also drops the locked block's last batches if the node loaded them at its start | Stricter: the injection sometimes left a copy |
| Recovery tests delete the parity, or damage more bytes | They reach the same fallbacks. `repair.rs` covers small damage with parity |
| `rejected_generation_that_settled_later_is_not_retried` is deleted | "only a lying node" in `row_races.py` requires the same single debit. Entry nodes now refuse the old setup's body, as for `cancel_finds_a_settled_body_of_version_1` |
| A validator key may replace an operator key | A deliberate rule change, with a test of its reason. The command's refusal is tested |
| The tests of transfer eviction, of the 16 MiB limit for offers, and of `tree`'s vacant entry are deleted | Their mechanisms are gone. Every response is limited to 6 MiB, and each replacement has a test |
| Lane tests and the simulator use `fixed_lane_limits` | The same explicit values; defaults are 5% to 12% higher. On even seeds a third of the nodes halve their own limits. No check or random draw changed |
| `late_submission_goes_to_a_second_node`; the fairness test's smaller limit; the restart's unindexed count; two defect patches; port allocation; the executors' unit tests | The same assertions or stricter ones |

No skip was added, and no new test without a check was found. One new test needs progress in wall-clock time: Python's prepared group must settle within its 64 s.
4bf4db58 limits the client's concurrent lookups without a regression test.

Another model read five later commits. 2b6b9aaf, 7b953484 and b35f36ec are stricter. 21c7ef7f and 0bc8b4b4 keep every assertion, but narrow their input.
`client-failover` no longer sends bodies of version 1 through the client, so it exercises neither their lookups (K26) nor 4bf4db58's limit.
In the simultaneous splits, honest nodes no longer receive a relayed second block.
