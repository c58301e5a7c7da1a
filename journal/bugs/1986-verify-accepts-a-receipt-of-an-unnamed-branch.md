# Bug 1986: `verify` accepts a receipt of a branch that the manifest does not name

**Fixed.** A model tester found it.

**How it showed** (measured). The holder of a fork's shorter branch was not listed in the proposal. `restart accept` said that receipts above height 0 may be void. `verify` without a node then exited with 0 for a receipt of that branch.
With a node it saved a conflict, as both clients do for any replayed proof of that branch. With the holder as `--source`, it exited with 1.

**Cause.** A block below the base counted as possibly discarded only above one of the manifest's `common_ancestors`, and this manifest has none. With `--trusted-header`, `verify` did not read the client state at all.

**Fix.** Every header of an earlier incarnation is doubtful until a hash links it to the head, or a manifest names it as kept (F11). `verify` checks that whenever no node has answered. The stored state has the same format.

**Cost.** A machine that knows of a restart needs a node to verify an earlier receipt, except in the blocks that the manifest names.

**Rejected options.**

- Store the height that `restart accept` prints. A client whose own head was kept stores none, and can still be given a receipt of an unnamed branch.
- Let a restart retire all earlier epochs (K5). That is one line, but every block more than 2,048 below the accumulator would become unlinked.

**Test.** `testing/system/recovery/test_proofs_of_discarded_branch.py`.
