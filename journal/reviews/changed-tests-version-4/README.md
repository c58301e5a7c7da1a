# Independent check of the changed tests

Two model testers, who wrote none of these changes, compared the lists in this directory with the tests of c2c08686, up to commit 5f606509. The first only read code.
The second restored the weaker tests and ran them. **Some tests are still weaker:** see [what remains](#what-remains). Numbers name bugs.

## Repaired

Each test below passed, on a loaded machine. Nobody but their author has checked these repairs.

| Test | What it asserts again | Commit |
|---|---|---|
| `test_rotated_lanes.py` (998, 1055, 1106, 1116) | The recipient's exact credit, from a sender with spare funds. The extended case with 512 bulks was not run | d9909ebf |
| 1055 | A client resends a transfer and a bulk's row before the rotated holder returns | d9909ebf |
| 973 | A spare with a wrong trusted header does not vote for 30 s, or for 20 s if no node has pruned that height | d9909ebf |
| 405 | Blocks follow each of 8 restarts of a signer that the quorum needs | d9909ebf |
| 1001 | Each of 10 graceful signer restarts under load loses no transfer. It is extended, and CI keeps the case with 8 kills | d9909ebf |
| 1016 | For 40 s, transfers settle within 10 s after each closed connection | d9909ebf |
| 1091 | A node that is cut off from the returning peers does not get the signer back | d9909ebf |
| SDK `test_lookup_waits_out_a_rate_limit` | The first lookup finds the payment behind a rate limit of 4 s. **It failed, and the SDK was fixed** (K17) | 45b808bf |
| 964 | A swap ends a dispute after a manifest has discarded a longer branch and all nodes have restarted | e3d50bdc |
| 1042 | Orders lie at each of 16 blocks on both sides of the floor, and exactly 60 s ahead. Each refusal must hold at the answer's height | e3d50bdc |
| 211 | Both submissions in the halt exit with 3, or with 1 if the order has expired. The unexpired case has a lifetime of 20 s instead of 8 s, so that load cannot expire it | e3d50bdc |
| 1164, 1166 | The default swap avoids a hung cross-check, with and without the validator's node. An extended test does so after the import's timeout | e3d50bdc |
| Orders across the upgrade | They are also covered from version 2 | e3d50bdc |
| The signing paths | A pruned node beside a liar, one debit of each group's other sender, the number of submissions, and a positive control with two debits | e3d50bdc |
| 308, 810 | A Byzantine node sends its second proposal to one witness. The set-up is repeated until a block records the evidence, as before | 856a3312 |
| `results.py` | `not_received` is stale below the floor. `not_in_history` is excused only by a receipt up to the answer's height, which no doctored history tests | a3c136aa |
| The exemption for a stalled floor | Six doctored histories test its bounds: the second, the floor, the clock step and the chain's lead. The fault model names `too_old` | a3c136aa |
| 860 | The fault model gives the reason for the simultaneous restart. It is a choice, and no inherent limit | a3c136aa |
| 1113 | The backlog exceeds a sixteenth of the window, so the flood arrived | 3eabef90 |
| 1028 | A block moves the floor exactly to the creation time of a waiting order, which must then settle | cc9ec2b4 |
| The simulator's staged actions | A permanent fault excuses an action only if its quorum needs a faulty validator, or if it has become invalid. **That found [bug 1430](../../bugs/1430-joiner-stays-staged-while-chain-time-is-ahead.md), which is fixed** | 32ef9e64 |
| The simulator's upgrades | Its nodes report their idle programs, as real ones do. Without that, seeds 909 and 1422 never activated an upgrade | 32ef9e64 |

Other commits address four more findings. This check has not reviewed or run them.

| Finding | Commit |
|---|---|
| 1063, 990, 1155, 1061: `pay` could pay a batch of an earlier release again | 477b16a7 refuses more such batches, and the fault model states the remaining case |
| 1153: no test asserted the report of a connected observer with later blocks | d93f5931 asserts it |
| 406, 876, 889, 920: under rule versions 1 to 3, a change of the quorum was neither refused nor staged | fac35bfd refuses it |
| 1095: its expected failure was deleted without a fix | 73ec3533 makes it a known issue again, with a test |

## What remains

| Test | What no test covers |
|---|---|
| 961 | Its row in the known issues remains for a restored backup, but its expected failure was deleted |
| A rate limit in the Rust client | Its lookup still ends after the 3 s of K4, without a result. `pay` makes several lookups, and a faulty node could delay each one |
| 860 | A rolling restart is tested only in the network crate |
| 1169, 1123 | Both files are deleted, although [restore.md](restore.md) and [regressions.md](regressions.md) list them as changed. No replacement has 1123's lifetime of 25 s |
| `test_fork_is_resolved_*` | Its discarded payment now has a deadline that passes before the manifest, so this test does not cover one that settles again |
| 1386, 1387 | One assertion of each simulator test became an expected failure. Both are known issues |
| The signing paths | No liar shows another genuine receipt there, which the SDK's `test_receipt_of_another_order_is_refused` covers. No group has three senders |
| Simulator seed 100000553, which CI does not run | It fails, also at 5f606509. A clock jump moves the floor past an order from just after the upgrade. The simulated client knew no such expiry, and waited for a receipt ([corrected](halts.md)) |

## Weaker with the rules' change

| Test | Verdict |
|---|---|
| 708 | A retry with a wrong creation time after the window is paid again. The fault model has the argument |
| 106, 897, 912, 915, 946 | They resend the same bytes, accept `unknown`, and assert one payment |
| Lying nodes alone, in both clients | The outcome is unknown, where a statement decided it |
| Ancestry, 1149's error message | Covered under version 4. Forks and refusals of earlier blocks have fewer tests, and the fault model states their limit |
| 422, 1030, 1090, 1136, 926, 1076 | Each expected failure became a limit with an argument in the fault model |
| 925, 933, 1049, 1096 | Address discovery, the shared list of contradictions, and voting without the store are withdrawn |
| `results.py` | An order may be `pending` until its second is sealed, instead of until its expiry. A JSON refusal names no height, so none is checked |

## As strict

- **1039, 1097, 1149:** only blocks of the true branch pass now, by a proof. The abandoned branch still fails in 1039 and in `test_confirmation_of_abandoned_branch.py`.
- **1183:** the pinned seed no longer shows the bug, so its test proves nothing about it. The bug is now fixed, and a unit test of the replica forces its cause.
- **1147, 1152, 1173:** the restored validators now continue a running observer's blocks, and an observer that starts later follows the manifest.
- 101, 115, 212, 214, 319, 401, 416, 421, 856, 927, 942, 1005, 1011, 1017, 1037, 1130, 1139, 1140, 1141, 1160, 1163, 1165 and 1184, `two-gateways`, and the simulator's manifests and spares.
- The changes of [integration.md](integration.md), except `result_option_preserves_a_key`, which was not read.
- **The doctored histories:** each removed case has a replacement, or tested a withdrawn refusal.
- **`version-2-bugs`:** the same halt, duration and patch, with two more cases. Its bodies have version 4, and `testing/bugs/tests/version_2.rs` keeps those of version 2.
- **The changes from e2197acb to 5f606509,** except those under "What remains" and the expected failures of bug 1380, which d93f5931 removed. `propose_manifest` repeats only a proposal whose named head has moved.
- Unlisted, and without a loss: the signer's `second_node_is_served_only_after_the_first_has_left`, and the unit tests of `pay`'s journal, matching and ids.
  [accumulator.md](accumulator.md) calls 942 moved, but its recovery now keeps the other branch.

No test that was read is without an assertion.

## Coverage of this check

The names of all removed test functions were compared with the lists by a script, and the README's removed rows with the fault model and, except those of the spare, the bug files.

| Depth | Lists and files |
|---|---|
| Compared in full | The doctored histories, `results.py`, `version-2-bugs`, `faulty_nodes.py`, `signing_scenario.py`, and the changes to existing test files from e2197acb to 5f606509 |
| The new process tests were read, and compared with a sample of the old ones | manifest, governance, spare, payment-files, accumulator, programs (health only) |
| About half of the diffs were read | regressions, chaos, core, integration |
| Only sampled | sdk (the signing paths were read), client, api, restore |
| Not checked | The Rust unit tests beyond their names and changed constants, the defect patches, `row_races.py`, and changes after 5f606509 |

## The changes after 5f606509

A third model tester, who wrote none of them, compared the diffs of every row that five lists have gained since. These verdicts rest on reading.

| List | Test | Verdict |
|---|---|---|
| [manifest](manifest.md) | All process tests, `unnamed_head_*` and the signer's test | As strict, or stricter. The added `--source` and node lists are steps of the procedure, and a new test asserts the refusal without them |
| | The simulator's `follow_restart` | As strict for named heads. It moves a node with an unnamed head to the base without a check, so only the registry's and the process tests cover that refusal |
| [payments](payments.md) | The three process tests | Stricter, or unchanged in CI |
| | The simulator's clients | As strict: only a restart's first block excuses an order, and the checker bounds that floor from below. Nothing there bounds it from above |
| [ci](ci.md) | `false_expiry_*`, `test_payment_needs_only_its_submission`, the equivocating proposer | As strict, or stricter |
| | The overload test | **Weaker in CI.** The heavy flow needs 20/s instead of 8,000/s, and a refusal has no time limit. The benchmark has both limits, and the model still requires 50,000/s. The light flow that now runs throughout also removes the case of a member that pauses, which only the model keeps |
| | The executors' costs | **Weaker in CI,** as the list says. The benchmark has the old sizes and limits. The instruction limits have a negative control only for the upgrade |
| [operations](operations.md) | The joiner, the spare's tests, 1095 | As strict, or stricter. The test of 1095 equals that of c2c08686, except for its name |
| | `test_released_network_*` | **Weaker, and the reason is wrong:** c2c08686 released and documented `upgrade --rule-version`. Its removal had no changelog entry, which is now added. Chains that passed through versions 2 and 3 exist, and this test no longer builds one |
| [links](links.md) | The collectors' tests | Stricter above height 2, with two more seeds. Nothing bounds the failed rounds at heights 1 and 2 any more, except the block count, which only `byzantine_collectors_cost_at_most_one_block` checks |
| | `max_batch_wait_ms`, and the five removed expected failures | Stricter |

**The extension of SW6 ([1421](../../bugs/1421-block-after-a-dispute-reverts-the-swap.md)) is sound.** It only adds a validly signed declaration before a change, and only if every selected operation stays, so a stolen key
cannot delay its replacement. Its condition holds for both sides of a dispute, and so for nearly every validator in the certificate, as the bug's file says. That key could record the same swap in any block without the replacement.
The unit test covers an agreeing validator and a later block.

## The banking rules, the gateway and partial executors

A further model tester compared [bank.md](bank.md), [halts.md](halts.md), [gateway.md](gateway.md) and [partial-executors.md](partial-executors.md) with the earlier tests, by reading.
It did not compare `clearing-day`, the vectors `malformed` and `groups`, the executor proxies and the burst pool's tests. These are weaker and not repaired; the rest are as strict, or lost their mechanism.

| Test | Change |
|---|---|
| `propose_manifest` | It adds `--omit` for any forked node with an unread store, which also disables that node's check of its signing record |
| The simulator's clients | They excuse more expired orders, with a reason, but check no proof of absence instead |
| `test_version4.py` | It exempts status 33 |
| `test_executor_cpu_share.py` | It skips where bug 1095 remains |

It also judged the fault model's arguments that no fix exists. That of bug 703 holds. Those of 1095 and 961 are not shown: a promotion could restart an executor at normal priority, and a node could keep unlinked blocks without serving them.
