# Bug 961: a former primary exits at the failback after key rotations

A model tester suspected it from the code, and a model-written test showed it (1 run; the control without rotations passed).

**How it showed.** A former primary waits as a standby while a third of the stake rotates keys and the peers prune its newest block. It exits 20 s after its state sync at the failback, and advises an empty `data_dir`.
That frees the signer, but the validator has no node until an operator acts.

**Cause.** A node without the signer has no peers, so its ledger ages. Former keys signed its newest block, and no peer can confirm it or link it to the synced state (Y11).

**Fix** (Y11). A validator does what the error advised: it moves the history to `unconfirmed-HEIGHT/`, and installs the state. It keeps its signing record and programs, and fetches the evidence again.
Peers that form a supermajority with it must report that they lack the header, so a partition moves nothing. An observer still stops, because no quorum waits for it, and so does a node below `resolved_fork_height`.

| Option, compared by reasoning | Result |
|---|---|
| Keep the blocks | Can merge two histories (bugs 801, 877) |
| Delete them | Can lose the only copy |
| Keep those that were stored before the rotation's block time | A clock that is behind would merge a false history |
| Let a standby follow the chain under its client key | Peers must first admit that key |
| **Move them** | Chosen |

**Cost.** That failback still waits 20 s for a confirmation (counted). The validator no longer serves its earlier history, and the directory takes its space until an operator deletes it.

**Tests.** `test_bug_961_*` in `testing/regressions` and `crates/storage/tests/ledger/recovery.rs`. The failback failed without the fix.
