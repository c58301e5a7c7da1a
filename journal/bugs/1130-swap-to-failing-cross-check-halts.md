# Bug 1130: `swap` promotes a cross-check that fails at every import, and halts the chain

A model tester found it as a remaining case of bug 1112. 04284e4 has it too.

**How it showed** (measured, 7 of 7 runs). At the validator with 62% of the stake, `tree` completed its handshake and exited at each import. `swap` selected it, or accepted `--to tree`, and exited with 0. No block followed.

**Cause.** `list_unusable` used only the program check, which tests the handshake.

**Fix** (SW5). A cross-check with three failures since its last result is unusable while it is not ready. So it is no default target, the quorum checks do not count on it, and the API and the admin socket both refuse it.
`--program` still replaces it, which resets the count.

**Options** (by reasoning). Refusing a ready one too would cover a program that hangs in each execution. But only a result resets the count, so a repaired program could stay refused during a halt.

**Limit** (by reading). A cross-check is accepted before its third failure, and between a successful import and its next failure. That is open as [bug 1164](1164-swap-promotes-faulty-cross-check.md).

**Cost** (by reading). After a repair of the program's file, a swap to it is refused until its restart, within 8 s, and its import.

**Tests.** `test_bug_1130_*` in `testing/regressions`. All but the one with `--program` failed without the fix.
