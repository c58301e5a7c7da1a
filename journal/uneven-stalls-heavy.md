# The heavy and timed tests under uneven stalls

Model-written. All counts are measured.

**Problem.** CI failed five times in a row, with different tests, on a virtual machine whose host took 20 to 30% of the CPU time. [Earlier stress runs](ci-time.md#injected-stalls) stopped all processes together, so no node ever lagged behind the others.

**Method.** The processes were divided at random among 8 groups of the cgroup freezer. Each group was frozen independently for 30% of the time, for log-uniform durations. 7 to 15 tests at a time shared 8 cores, with every case of each scenario.
`testing/model` and `testing/history` start no network, and were not run. `test_order_repeats.py` was in the third heavy run only.

| Group | Longest stall | Tests | Failures |
|---|---|---|---|
| Heavy | 0.5 s | 115 | `split-equivocation --case omitted-evidence` |
| Timed | 0.5 s | 31 | None |
| Heavy | 1.5 s | 115 | `copied-disks` |
| Timed | 1.5 s | 31 | `maintenance`, `byzantine-collectors`, `long-halt --case no-restarts` |
| Heavy | 1 s | 117 | `lost-batches --case every-copy` |
| Timed | 1 s | 31 | None |
| Chaos scenarios of the heavy group, except those of the next table's first two rows and `disaster-recovery` | 1 s | 90 | None |
| Timed, with every repair | 0.5 s | 32 | None |

Each run had the repairs that existed by then.

| Failure | Cause | Passed runs after the repair |
|---|---|---|
| `split-equivocation` | The attack has one round, which ended when the proposal was 100 ms late | 24 of 24 (0.5 s) and 24 of 24 (1 s), with `majority-double-sign` |
| `copied-disks` | The one intact node had fetched block 7 without its batches when the other disks were rolled back. A later start confirmed that it lacked them too | 8 of 8 (1 s) |
| `maintenance` | The product: [bug 3410](bugs/3410-signer-assignment-has-the-timeout-of-a-signature.md) | 2 of 2 (1 s) |
| `byzantine-collectors` | It compared the median block intervals of two periods: 670 and 1,679 ms | 5 of 5 (0.5 s), 3 of 3 (1 s) |
| `long-halt` | It waited for a backlog of under 3 s of load, but each block took 3 s or more | 8 of 8 (1 s) |
| `lost-batches` | A validator with 4% of the stake had 60 s for a turn as the proposer, which were 72 heights instead of 300 | 9 of 9 (1 s) |
| The test of bug 975, known before | The product: [bug 3241](bugs/3241-peers-refuse-forwards-of-a-node-without-signer.md) | 10 of 10, and 10 of 10 with slow peers (0.5 s) |

Each failure but the last was seen once, so these counts show that the repaired tests work, and not that they fail less often. The evidence for each cause is its logs.
[The list of changed tests](reviews/changed-tests-uneven-stalls-heavy.md) has the repairs, also of `disaster-recovery` and `isolated-witness`, which had the same mistakes and did not fail.

**Not chosen for the equivocation scenarios** (by reasoning). Delaying the honest nodes' timeout messages helps only up to the proposal's deadline of 0.5 s. A second attack is impossible, because the first jails the proposer.

**Left.**

- `long-halt` still needs a machine that executes more than 15,000 transfers per second.
- An equivocation scenario still fails if the attacked proposal is over 1.6 s late.
- A node leaves the mesh after its signer has stalled for 4 s.
