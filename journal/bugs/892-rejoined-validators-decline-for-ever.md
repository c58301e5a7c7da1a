# Bug 892: after a restart of all validators at the first heights, every proposer declines for ever

The simulator found it, in seeds 100,005,256 and 100,006,000. The fix of bug 872 caused it. It has not been shown on real processes.

**How it showed.** All validators restarted within two heights of the genesis. No proposal followed in over 1,100 rounds (simulated).

**Cause.** Such a validator declines its turns until it has counted a rotation of consecutive idle rounds (C20). Those rounds last 100 ms, and a node that
still waits for the end of its round often gets the next one's certificate first. It then skips one round, which restarted its count.

**Fix.** Only a skip of two or more rounds restarts the count. The node would have entered the round after a single skip within 100 ms anyway, so
an absent validator's certificate gains nothing from it. Counting across any skip was rejected, because that is bug 872.

**Test.** `test_bug_892_*` in `crates/protocol/replica/tests/protocol/operator_commands.rs`, seen to fail. A scripted restart of 24 simulated validators passed without the fix, and was dropped.

**Cost.** None.
