# Bug 875: `swap` through an observer's API skips the check for stopped validators, and halts a live chain

A model tester found it on d5fc9e3. It is a remaining case of bug 614.

**How it showed.** With validator 3 down, a swap of validator 2 through an observer exited with 0, and no 3 blocks followed in 20 s (2 of 2 runs). Through a validator, the same command is refused.

**Cause.** `swap_through_api` read an empty `unavailable_operators` as "all are available". That list is also empty whenever the node cannot know, as for an observer with a disconnected validator.

**Fix.** `margin_stake` is null in the same cases. Then `swap` asks every listed node, and refuses if none knows and none reports a halt.

**Test.** `test_swap_through_an_observer_considers_stopped_validators` fails without the fix.

**Cost.** A swap through only syncing, stalled or isolated nodes, or observers that miss a validator, needs `--allow-no-quorum`, also if it is harmless. An unresponsive listed node delays that refusal by 5 s.
