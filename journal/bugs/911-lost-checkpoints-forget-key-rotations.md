# Bug 911: a pruning node that loses its checkpoints follows former keys

A model tester found it on a615e57. 04284e4 has it too.

**How it showed.** An observer that had verified four rotations lost its checkpoints, opened the genesis state, and followed a second network of the genesis keys.

**Cause.** Only the transitions up to the state's epoch were used, although `membership.log` held the later ones.

**Fix.** A state sync starts from all stored transitions. If they show that the state's keys are former ones, the node dials the newest membership, and runs no replica until it has reached that transition (Y11).

**Options.** Trusting the newest stored block instead was rejected: peers may have pruned it or never stored it, whereas they keep every transition.

**Cost.** Each start and each state sync reads `membership.log` once or twice more (not measured).

**Limits.** A peer that relays the true transition's hash can still supply a state or blocks of former keys below that transition. The node then stops at the transition, unless a true state replaces them first.
It runs no replica and answers no read meanwhile, so the harm is a restart on an empty directory. The peer needs a former quorum's keys and admission to the mesh. This is open, with an expected failure in `crates/sync/tests/sync/conflicts.rs`.
A fix must verify the hash chain from the transition downwards before it stores anything. That was not attempted: nodes that wait for each other ([bug 931](931-damaged-blocks-below-rotation-stop-every-node.md)) would have to serve unconfirmed headers, which peers count as confirmations.
Refusing every state below the transition is no fix: it leaves the blocks, and the newest checkpoint of every peer can precede the transition.

**Test.** `test_bug_911_*` in `testing/regressions`.
