# Bug 1164: a swap promotes, or waits for, a faulty cross-check

**Fixed** by [a replacement of the mechanism](../executor-programs-and-health.md). A swap needs a healthy target (SW8), and an overdue import does not count as warm after a failed round (C22). `testing/system/governance/test_executor_health.py` has the scenario.
The rest of this page describes c2c08686.

A model tester saw the two cases of a standing swap. The third is the limit of [bug 1130](1130-swap-to-failing-cross-check-halts.md).

**How it shows** (measured, 2 runs each, with a block interval of 200 ms on a loaded machine). In the first two cases, `flat` also computes wrong roots, so two implementations are faulty.

| Fault of the cross-check | With the fault | Without it |
|---|---|---|
| It exits at each `commit` | The standing swap promotes it, although a correct one is ready. 28 blocks in 20 s | 100 blocks |
| It hangs in each import, and is the only warm one of needed validators | 5 blocks took 91 s | 2.0 and 2.4 s |
| It hangs in each execution | `swap` selects it, and exits with 0. Finality had not resumed after 40 s. A swap back ended the halt | 5 blocks in 0.9 s |

The tester's figures were under 10 blocks in 20 s, and 77 s.

**Cause** (by reading). Only `failure_count`, the failures since the last result, marks a cross-check as faulty, and only from three on.

- Each result resets it, so a failure at `commit` never reaches three. `poll_standing_target` takes the first implementation with a result, and does not read the count.
- A hung import counts as warm until its third timeout. C23 replaces a slow import only in a round that lacks just Q3.
- A hung execution leaves the cross-check `ready` until its timeout, and `list_failing` omits ready ones.

**Open.** No fix was attempted: each case needs its own change to the selection of executors.
The count could be reset by a commit instead of a result, and a swap could require a recent result. Both could refuse a repaired program during a halt, which has no commits.

**Tests.** `test_bug_1164_*` in `testing/regressions`: three expected failures, each with a control.

**Since rule version 4** the process tests are `test_standing_swap_*` and `test_default_swap_avoids_*` in `testing/system/governance`.
