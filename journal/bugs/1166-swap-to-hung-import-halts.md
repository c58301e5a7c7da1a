# Bug 1166: `swap` selects a cross-check that hangs in its import, and halts the chain

**Fixed** by [a replacement of the mechanism](../executor-programs-and-health.md). Each validator announces its unhealthy cross-checks, and holds a swap until its target is healthy (SW8). `testing/system/governance/test_executor_health.py` has the scenario.
The rest of this page describes c2c08686.

A model tester found it on 4b3a910f, as a remaining case of [bug 1130](1130-swap-to-failing-cross-check-halts.md). 04284e4 has it too.

**How it showed** (measured by the tester, 2 of 2 runs). At the validator with 62% of the stake, `tree` hung in each import, and `paged` was ready. `swap` without `--to` selected `tree`, and exited with 0. No five blocks followed in 25 s.

**Cause.** Through the API, `swap` knew no executor's state. A hung import is unusable only after three timeouts, which take at least 90 s.

**Fix.** Without `--to` or `--declaration`, `swap` reads the listed nodes' `/v1/status`, and prefers an executor that the validator's own node reports as ready, as it does through the admin socket.
A status is unsigned, so it only orders the targets that pass the other checks.

**Options** (by reasoning, not tried). Counting an overdue import as unusable would reach every node. But a large state's first import is overdue too, so it would refuse correct swaps, and change the admission of membership changes.

**Cost** (counted). One request to each listed node. A node that does not answer delays the command by 2 s.

## Open

If no node of the validator is listed and answers within 2 s, or no other target is ready, the hung executor is still selected until its third timeout. `--to` accepts it in that time too.
Other nodes would need the executors' states in `SwapState`, which changes the peer protocol.

**Test.** `testing/regressions/test_bug_1166_*` (extended). The case without the validator's node is an expected failure.

**Since rule version 4** the process tests are `test_default_swap_avoids_*` in `testing/system/governance`.
