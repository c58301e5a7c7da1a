# Bug 875: `swap` through an observer's API skips the check for stopped validators, and halts a live chain

**Open.** A model tester found it on d5fc9e3. It is a remaining case of bug 614.

**How it showed.** With validator 3 down, a swap of validator 2 through an observer exited with 0, and no 3 blocks followed in 20 s (2 of 2 runs). Through a validator, the same command is refused.

**Cause.** `swap_through_api` (crates/cli/src/commands/swap/remote.rs) reads an empty `unavailable_operators` as "all are available". That list is also empty whenever the node cannot know, as for an observer with a disconnected validator.

**Suggested fix.** `margin_stake` is null in the same cases. Then ask the other listed nodes, and refuse on a live chain if none knows.

**Test.** `testing/regressions/test_bug_875_swap_through_observer_halts_chain.py`, an expected failure.
