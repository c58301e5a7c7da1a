# Bug 1048: The fork procedure halts if a validator has only an old prefix

Found by a model tester. Open: no fix was tried.

**How it showed.** The fork procedure halts if only a pruned observer has the kept branch's head, and a validator has an old prefix of that branch.

**Cause** (by reading). F7 rejects the observer's checkpoint, and no peer can link the validator's prefix to the synced state.

**Options.** Apply the workaround for bug 1031, and also empty that validator's data directory (not run).

**Test.** None yet.
