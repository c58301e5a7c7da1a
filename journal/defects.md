# Deliberate defects

A check that never fails proves nothing, so each patch in `testing/defects` removes one rule from the node.
`testing/check_defects.py` counts a defect as caught only if its check passes without the patch, and fails with the expected
message with it. Each defect is paired with the cheapest check that detects it.

## Results (measured)

All 11 were caught. The simulator runs seeds 0 to 149, in at most 4 s on two threads.

| Defect | Check | Failure | Failing seeds of 150 |
|---|---|---|---|
| `q2-dropped` | Simulator | Finalized or precommitted without a quorum, by its independent oracle | 126 |
| `q3-dropped` | Simulator | The same | 37 |
| `lock-ignored` | Simulator | A prevote ignores the validator's lock | 9 |
| `vote-before-sync` | Simulator | A message is ahead of the synced record | 150 |
| `precommit-before-batch-sync` | Simulator | A precommit precedes a batch's sync | 15 |
| `abstention-skipped` | Simulator | Signed at a height where it must abstain | 5 |
| `voting-gate-skipped` | Simulator | Signed before the voting gate | 46 |
| `double-proposal-undetected` | Simulator | No evidence after conflicting proposals | 18 |
| `double-vote-undetected` | The simulator's 600-seed test | No seed reaches `DoubleVoteRecorded` | 0 |
| `chunk-unverified` | `crates/storage/state` test | A wrong chunk is written | |
| `min-height-ignored` | `crates/node/api` test | A read below `min_height` succeeds | |

Chaos scenarios also catch `q1-alone`, `q2-dropped` and `q3-dropped` on real processes ([chaos.md](chaos.md)).

## Checks that were too weak

`abstention-skipped` and `voting-gate-skipped` at first passed all 150 seeds. The simulator checked only their consequences,
such as a double vote, and none occurred. It now checks C17 and C19 on every message that an honest node signs.
The unpatched replica passed those checks on 3,000 further seeds with 4 validators and 3,000 with 7.

## Limits

- The voting-gate check accepts any ready executor of the process, not only the primary.

## Pinned seeds, and running the patches in CI

A review reverted 12 fixes, one at a time, and 8 of their 13 pinned-seed tests still passed: one RNG draws every delay, so any
later change in message order had given those seeds other schedules. All 17 pinned-seed tests were deleted. Three of them
guarded the simulator's own operator model. The other fixes have scripted tests, and 13 reverts are now patches. Two scripted
tests are new: a pruned block that is proposed again, which nothing had caught, and a double vote.

| Option | Outcome |
|---|---|
| Search for new seeds after each change | Rejected: some took a million seeds to find, and the next change loses them again |
| One build with a run-time switch per defect | Rejected: production code would hold the switches |
| `cargo test -p CRATE` per patch | Each package selects other features, so dependencies were compiled again |
| `--workspace --test TARGET`, `opt-level=1`, incremental, in parallel copies of one built tree | Chosen |

Measured on a loaded 32-core machine: 2 to 10 s per patch, and 21 s for the API's. The first build of the dependencies takes
longer than all patches together. Simulator checks stop at the first failing seed of 300.

All 35 patches took 4 min 42 s and 25 CPU minutes from an empty directory (measured once, with 3 copies, 10 build jobs, dependencies at
`opt-level=3` and a load average near 50).
