# Bug 1048: The fork procedure halts if a validator has only an old prefix

Found by a model tester. Open: no fix was tried. It is a variant of [bug 1031](1031-pruned-observer-cannot-supply-kept-branch.md), and loses no data.

**How it showed.** The fork procedure halts if only a pruned observer has the kept branch's head, and a validator has an old prefix of that branch.

**Cause** (by reading). F7 rejects the observer's checkpoint, and no peer can link the validator's prefix to the synced state.

**Options.** Fix bug 1031, and also empty that validator's data directory (not run). The former workaround for bug 1031 did not end this halt in the tester's runs, and was removed because it can lose payments ([bug 1047](1047-fork-workaround-installs-abandoned-branch.md)).

**Test.** `test_bug_1048_finality_resumes_with_a_pruned_observer_and_a_lagging_validator` is an extended test and an expected failure. It applies the fork procedure without creating a second branch.
