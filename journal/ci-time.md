# The duration and determinism of CI

A run on 32 idle cores took 1,680 s (measured), against a goal of 1,500 s, and failed five tests that had passed before.
[The list of changed tests](reviews/changed-tests-version-4/ci.md) has their causes. This work ran on a shared machine with a load average of 70 to 240,
so **no duration of a whole run was measured**. CI's output now ends with the duration of every step, also of those in the background.

## Structure

The old run was serial: 100 s of installation and quick checks, then the build, the Rust tests and the Python tests on 16 workers.
The Python tests mostly wait for blocks. Without the executors' resource tests, their durations add up to 13,100 s, in which they used 6,300 s of CPU time (measured under load, on 6 and 3 workers).
So 16 workers need about 850 s and keep 8 of the 32 cores busy, and the build and the Rust tests took the other 700 s (extrapolated).

| Change | Expected gain |
|---|---|
| The Rust tests run beside the Python tests, at nice 10 and with 8 threads for each of four programs | The Rust tests' whole duration, which no log had kept |
| 20 Python workers instead of 16 | 170 s (extrapolated) |
| The Python packages and the quick checks run during the build | 79 s (measured as serial steps) |
| The compilers of both installation routes, the defects and clippy run under `SCHED_IDLE` | They had nice 10, but four builds have about four times the threads of the main one. They no longer delay it, or a test |

The tests with the mark `timed` run last, because the Python tests now start while the Rust tests and the background builds still run.

Not chosen:

- **24 or 32 workers.** The average would fit, but the tests share one disk, and a slow fsync was the cause of earlier failures.
- **Every test's files in memory.** A real fsync widens the windows in which a crash test can find a bug.
- **cargo-nextest.** The Rust tests are no longer on the critical path, and users would need another tool.
- **One target directory for the installation routes.** `cargo install --git` does not get the repository's `rustflags`, and neither route has the features of the development dependencies.

## What the loaded machine found

One run of the Python suite failed three tests.

| Test | Cause |
|---|---|
| `test_bug_818_*` | A race in the node: [bug 1421](bugs/1421-block-after-a-dispute-reverts-the-swap.md) |
| `split-equivocation` | The Byzantine proposer declined the one round that its scenario had selected |
| `withheld-batches` | Not established. At a load average of 237 a transfer missed 3 blocks, and the scenario allows 1, from one second after its creation. It is unchanged, and has the mark `timed` |

## Limits on the executors' cost

| Option | Result |
|---|---|
| Absolute CPU time, the least of four attempts | Failed in CI: it judges the machine too. Now in `benchmarks/executor_costs.py` |
| `perf stat` | The virtual machines have no instruction counter |
| Callgrind, switched on with `vgdb` for one block | **Chosen** for upgrades and blocks with many buckets. Two runs of the 20 cases differed by at most 0.4% |
| Callgrind for the ratios too | Not chosen. The window tests execute 8M transfers each, and Valgrind has no SHA instructions, so hashing would hide a stall |

Measured instructions for each item, and the limit:

| Block | flat | sharded | paged | tree | Limit |
|---|---|---|---|---|---|
| Version 2, a bucket in both windows | 1,169 | 7,083 | 6,974 | 9,641 | 20,000 |
| Version 4, a bucket | 618 | 3,545 | 3,472 | 4,831 | 10,000 |
| Upgrade to version 2, an account | 0.15 | 0.14 | 0.14 | 0.20 | 15 |
| Upgrade from version 1 to 4, an account | 4.3 | 0.19 | 1.2 | 7.4 | 30 |
| Upgrade to version 4, a carried hash | 421 | 1,386 | 1,160 | 1,581 | 2,400 |

The tests that compare two CPU times of the same run stay. At a load average above 150, the ratios of empty blocks were 0.9 to 1.2 against a limit of 3.
The slowest block of a window took at most 7.1 times the median against a limit of 10, in the first of four attempts.

## One stage at a time

A run from a fresh clone took 2,538 s and failed six tests, although the same code had passed in a checkout with warm builds.
The installation routes and the defects were still compiling when the tests ended, the Rust tests ran beside the Python tests, and the load average exceeded 120.
Neither `SCHED_IDLE` nor `nice` protected the tests: the Python tests took 1,200 s instead of 800, and the Rust tests 856 instead of 400.
Two likely reasons, not isolated: a virtual machine's cores slow each other down, and the kernel's autogroups apply a priority only within a session.

So the wrong guess was that idle cores are free. Now all builds run first, then the Rust tests, then the Python tests. The installation routes build at optimization level 1, which shortens the first stage.

A run from a fresh clone then passed in 33 minutes, which misses the goal of 25: 904 s for the builds and the defects, 252 s for the Rust tests and 782 s for the Python tests. Other builds shared the machine during the first stage.
The Python tests left about half of the cores idle when sampled. More workers would shorten them, and were not tried, because load is what had failed them.

A second run passed. In a third, of the same product code, the machine stalled during the chaos scenarios: the host took about 30% of the CPU time, rounds took 6 to 9 s, and 19 scenarios failed before the run was stopped.
Their messages were not read. The Python tests now have 12 workers on 32 cores instead of 20. That leaves more slack and takes longer, and it is not shown to survive such a stall.

## Groups

**Problem.** Four CI runs in a row failed, with 14 different tests between them. The last one had 12 workers and no compiler beside it, and still failed two. So less parallelism alone was not the answer, and it cost 600 s.

Measured in one run of the Python tests without the executors' resource tests, under stalls: 18,600 s of duration and 7,500 s of CPU time. Without the stalls' 30%, a typical test uses 0.55 cores.

| Option | Result |
|---|---|
| 12 workers for all tests | Failed, in 1,378 s |
| The light and heavy groups at once | About 400 s less (estimated). But the light tests have the short timeouts, and a machine with 2 cores would need a second mode |
| **Heavy, light and timed in turn, with 11, 20 and 3 workers** | Each leaves over a third of the cores idle |
| Files in memory | Chosen now, against the earlier argument above: one `fsync` took 2.5 s. The tests of the disk and five crash scenarios stay on disk. Elsewhere a kill now rarely meets a sync |
| Repeating a failed test | Not allowed: intermittent failures have shown at least eight product bugs |

A group also waits while the host takes over 10% of the CPU time. An idle virtual machine shows no steal, so the probe keeps half of the cores busy for 2 s. That wait has not met a busy host yet.

## Injected stalls

Each run stopped all of a suite's processes at random, for 30% of the time, on a machine that other work overloaded too. Each was made once.

| Suite | Longest stall | Failures | Cause |
|---|---|---|---|
| 748 Rust tests that use real time | 0.6 s | The test of bug 874 | The product: [bug 3251](bugs/3251-signer-handshake-has-no-deadline.md) |
| The same | 2.5 s | `interrupted_transfer_*` | It polled with `qledger status`, and failed at that command's timeout of 2 s. The five such polls now wait for an answer |
| 1,583 Python tests | 0.6 s | `dead-proposer` | It waited 68 s for a turn, but each earlier miss doubles a proposer's penalty. The limit is now 40 heights after the penalty |
| | | `majority-double-sign` | The attackers answered one side at once, whose block was final before the other side had prevoted. They now wait for both |
| | | Two tests of signer outages | [Python tests](reviews/changed-tests-under-stalls-python.md) |

The Rust tests among the 14 had been repaired as [bug 1950](bugs/1950-rust-tests-depend-on-scheduling.md), and passed both runs.

**Left.** An equivocation scenario attacks one slot. It still fails if one side's proposal is overdue there, which a delay of 100 ms between two nodes can cause.

## A cold run with the groups

It took 38 minutes: 826 s for the builds and the defects, 249 s for the Rust tests, and 439, 558 and 178 s for the heavy, light and timed groups. The host took 4 to 14% of the CPU time.
In one sample each, 75% of the cores were idle in the heavy group, and 52% in the light one.

Two of 3,355 tests failed, both for one new mistake: `mktemp` makes the temporary directory owner-only, and PostgreSQL and the test of the admin socket run as another user.
That directory now has mode 711. The mode was corrected by hand during the run, before the light group.

Before it, a run of the Python tests on 11 overloaded cores failed only `long-halt`: its checker was at height 11 while the chain was at 49. The scenario limits the time that its backlog takes, so it is now `timed`.

## The next failure

CI then failed one of 3,355 tests, while the host took 28% of the CPU time: [bug 3400](bugs/3400-probes-overload-a-slow-node.md). No injected stall had shown it, because stopping all processes together keeps their relative speeds.
So the [heavy and timed](uneven-stalls-heavy.md) and the [light and Rust](uneven-stalls-light.md) tests ran with stalls that stop each process independently. That found two more product bugs and 14 races in tests, and repeated runs still found new ones.

## The failure after that

A cold and a warm run had no failed test, and CI then failed one: [bug 3610](bugs/3610-checker-lacks-the-refusal-of-a-used-reference.md), a correct answer that the history checker did not know. It took no stall, and showed in 3 of 18 plain runs.
So the tests were repeated instead of stalled, on a machine that builds overloaded. The 114 chaos and history cases passed five times, and the light group once. A review of the checker found one more gap, [bug 3621](bugs/3621-checker-rejects-a-timed-out-search.md).

Readiness and submissions now also fail while over 32 heights are unindexed, which a burst of short blocks can cause. A model found the resulting races by reading. So the API's fixture waits for its indexer,
the harness repeats a submission after that one refusal, and four tests no longer read readiness a second time, or only once. `test_cutoff_above_unreadable_block.py` halts the chain while its node restarts, so that the peers prune nothing that it needs.
Another model read those changes. It found each as strict for its bug, but the repeated submission and one wait for readiness allow more time than before.
