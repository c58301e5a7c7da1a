# Bug 911: a pruning node that loses its checkpoints follows former keys

A model tester found it on a615e57. 04284e4 has it too.

**How it showed.** An observer that had verified four rotations lost its checkpoints, opened the genesis state, and followed a second network of the genesis keys.

**Cause.** Only the transitions up to the state's epoch were used, although `membership.log` held the later ones.

**Fix.** A state sync starts from all stored transitions. If they show that the state's keys are former ones, the node dials the newest membership, and runs no replica until it has reached that transition (Y11).

**Options.** Trusting the newest stored block instead was rejected: peers may have pruned it or never stored it, whereas they keep every transition.

**Cost.** Each start and each state sync reads `membership.log` once or twice more (not measured).

**Second fix.** A peer that relayed the true transition's hash could still supply a state or blocks of former keys below it, after which the node needed an empty directory.
The node now verifies the hash chain from the transition downwards before it stores anything ([bug 1000](1000-damaged-node-waits-for-own-header.md)).

**Test.** `test_bug_911_*` in `testing/system/sync/test_key_rotations_after_checkpoint_loss.py` and `crates/node/sync/tests/sync/conflicts.rs`.
