# Bug 1048: The fork procedure halts if a validator has only an old prefix

**Closed by the [restart manifest](../restart-manifest.md).** A node sets aside the blocks that nothing links to the base (F9).
The text below describes the earlier design, whose rules F5 to F8 and tests are gone.

Found by a model tester. Open. It is a variant of [bug 1031](1031-pruned-observer-cannot-supply-kept-branch.md), and loses no data.

**How it showed.** The fork procedure halts if only a pruned observer has the kept branch's head, and a validator has an old prefix of that branch.

**Cause** (by reading). No peer can link the validator's prefix to the synced state, so it exits and advises an empty `data_dir`. The emptied validators wait for its answer (C18).

**Why it is open.** The headers above the prefix exist nowhere, so it looks the same as a backup of the abandoned branch (bug 894). Keeping it could merge two histories,
and removing it could lose the only copy (bug 1007). The runbook's step 4 now empties such a node.

**Test.** `test_bug_1048_finality_resumes_with_a_pruned_observer_and_a_lagging_validator` is an extended test and an expected failure. It applies the fork procedure without creating a second branch.
