# Bug 831: an eviction discards a partly fetched cut

A model tester found it in the code of 04284e4. It was shown on one replica with scripted peers, not on a network.

**Cause.** Only a complete cut was protected from eviction. With a new fork every second, a lane's owner could discard what a voter had fetched for a disputed block, which keeps its cut.

**Fix.** A node evicts nothing from a lane while it fetches that lane for a proposal (C31).

**Test.** `test_bug_831_*` in `crates/protocol/replica/tests/protocol/blocked_lanes.rs`. Without the fix, the block was never executed.

**Cost.** An owner's new branch can wait until that fetch ends.
