# Review of the checks

A model that wrote none of it read `testing/{chaos,history,model,fuzz}`, `testing/bugs` without its patches, `testing/check_defects.py`
and `scripts`, and asked of each check how it could pass while its promise is broken. The Python model agrees with E1 to E18 and X1
to X8. All figures are measured, on a shared 32-core machine with a load average of 50 to 70.

## Checks that could pass vacuously

| Check | It accepted | Now |
|---|---|---|
| Scenario checker | An honest node that did not answer at the end, or a run without reads | The run fails |
| Scenario checker | `history_unavailable` or `unknown` from any node, so `crash-all` passed if all nodes but one lost a block | Only from a node that prunes, has synced state or has a torn log |
| Scenario checker | `pending` or a refusal at or above the receipt's height, and a receipt above its answer's height | Violations |
| Scenario checker | Evidence against an honest validator that no block had recorded yet | Each node's list is checked |
| `dead-proposer` | No block at all in the second window, because the count of misses was cumulative | Each window needs a miss. `tenth-of-stake` waits out the first penalty, and takes 59 s with `--short` |
| `majority-divergence` | Any block after the swap | It must be the disputed block |
| `overload` | The loss of all but the last transfer of each admitted request | Each must have executed when the backlog is empty |
| `retention` | Any answer for a pruned transfer | `unknown` |
| History checker | A wrong account at height 0, `history_unavailable` before the read-back, a node that refuses every account read, and 999 of 1,000 forged transactions that no client sent | Each has a doctored history, which the former checker passed |

With the exemption for a pruning node removed, `retention` fails on both `history_unavailable` and `unknown`. All cases of all
scenarios passed the stricter checks, as did 420 s of `random-faults` (873,922 transactions, 54 faults).

## A restart moved a dispute

`scripts/test` on two cores failed in `long-halt`: "the dispute moved". It looked like a timing assumption of the test, but a
run on one core passed. The cause was in the node. A restarted `flat` validator (62%) is caught up after two answers, which hold
at most 31% of the stake. A disputed block older than `clock_tolerance_ms` needs reports from a third (C8), so when that validator
proposed its first round, one time in four, it built a fresh block. The short run restarts it just as the block turns 10 s old,
which is why faster machines rarely failed.

- Rejected without building: propose the unconfirmed block. One lying peer could then cost a round after each restart.
- Rejected without building: accept late answers. The proposal is made in the step that ends the recovery.
- Chosen: the existing grace of 1 s also applies while a reported dispute has under a third of the stake.

With `--seconds 32 --rate 2000`, 2 of 8 runs failed before the change and 0 of 16 after it. The regression test is
`largest_validator_waits_for_one_third_to_report_a_stale_dispute`.

## Executor resources

`test_resources.py` compares CPU time, the minimum of 15 alternating samples. Reading another process's CPU clock while it runs gave 0 ns
for a sample, because the clock advances only at a tick or a context switch, so the test first waits until no thread runs. An
empty block (execute, discard, execute, commit) takes 8 to 24 µs, and the ratio of 1M to 1,000 accounts and hashes was 0.89 to 1.06.
The Python model, with and without a polling thread, is the negative control.

## Other runs and changes

- Fuzzing found nothing: 180 s each of `data_directory` with its stricter oracle (16,570 executions), `peer_signed` and
  `executors`, and 60 s of each other target.
- With the fix, `scripts/test` passes in a separate clone pinned to two cores, in 11 minutes after the build.
- `check_defects.py` caught all 12 defects in 16 of 16 checks, in 19 minutes with 8 build jobs.
- Two scenarios assumed that SIGSTOP had taken effect at once, and `random-faults` after 100 ms. They now poll `/proc`.
- `scripts/test` sized its pool by `nproc`, which ignores a container's quota. The cgroup v2 branch was not run here.

## Not covered

- `overload` requires only one block during the overload, and `stale-disk` requires more than P3 of a restarted node's first answer.
- No recorded history has streams, a faulty executor or a Byzantine validator.
