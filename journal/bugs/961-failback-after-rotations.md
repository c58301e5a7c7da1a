# Bug 961 (open): a former primary exits at the failback after key rotations

A model tester suspected it from the code, and a model-written test showed it (1 run; the control without rotations passed).

**How it shows.** A former primary waits as a standby while a third of the stake rotates keys and the peers prune its newest block. It exits 20 s after its state sync at the failback, and advises an empty `data_dir`.
That frees the signer, but the validator has no node until an operator acts.

**Cause.** A node without the signer has no peers, so its ledger ages. Former keys signed its newest block, and no peer can confirm it or link it to the synced state (Y11).

**Why it is open.** No fix was tried. Keeping the unconfirmed blocks could merge two histories (bugs 801, 877), and deleting them could lose the only copy.
The signer's record does not link them either. A standby would have to follow the chain under its client key, which peers must first admit.

**Test.** `testing/regressions/test_bug_961_*`, which is expected to fail.
