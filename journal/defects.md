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
| `chunk-unverified` | `crates/state` test | A wrong chunk is written | |
| `min-height-ignored` | `crates/api` test | A read below `min_height` succeeds | |

Chaos scenarios also catch `q1-alone`, `q2-dropped` and `q3-dropped` on real processes ([chaos.md](chaos.md)).

## Checks that were too weak

`abstention-skipped` and `voting-gate-skipped` at first passed all 150 seeds. The simulator checked only their consequences,
such as a double vote, and none occurred. It now checks C17 and C19 on every message that an honest node signs.
The unpatched replica passed those checks on 3,000 further seeds with 4 validators and 3,000 with 7.

## Limits

- Double-vote detection has only a coverage count: it catches detection that never happens, but not one that sometimes fails.
- The voting-gate check accepts any ready executor of the process, not only the primary.
