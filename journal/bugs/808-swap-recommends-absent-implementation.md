# Bug 808: `swap` recommends and accepts a newly registered implementation for which the node has no program, and the halt continues

**Open.** A model tester found it on 04284e4.

**How it showed.** An implementation `fifth` is registered, and the 62% executor diverges. `swap --dry-run` recommends `--to fifth`. That swap exits with 0, no block follows in 20 s, and the node reports no problem (3 of 3 runs). On a live chain the same swap halts finality. A further swap ends the halt.

**Cause.** `print_suggestion` (crates/cli/src/commands/swap/effect.rs) ranks all registered names by stake, so one that nobody runs wins. The node probes a program only for `--program`, and `check_declaration` does not ask whether the target has one.

**Elsewhere** (not run). Contradicted implementations are not excluded either, nor is a target whose configured path is missing.

**Suggested fix.** Refuse a declaration unless the target's program starts and supports the chain's rules. Recommend only implementations that hold stake or that the node can start.

**Test.** `testing/regressions/test_bug_808_swap_recommends_absent_implementation.py`, an expected failure.
