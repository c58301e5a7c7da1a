# Bug 1580: damage in a source can hide later blocks from `restart propose`

A model tester found it by reading the fixes of bugs 1510 and 1511.

**Cause.** The readers of a store and of a data directory treat a damaged object as absent. That suits a replay, which verifies what it finds, but the proposal concludes from an absence that no later block exists.

- Damaged packs, blocks or checkpoints at the end of a `--source` made an older head look like its last.
- A damaged manifest was dropped, and only the latest one was tried. A later incarnation then stayed hidden behind a longer, discarded branch.
- Without `--source`, a node whose head was above its store's last height reported that store as read.

**Fix.** Both readers record what they skip. The command names it, and writes no manifest without `--omit-damaged` for that source. It tries every later manifest.
A node reads its store's manifests at its start, and reports the store as unread if one is damaged or of a later incarnation. That does not hold its signer, or one damaged object would stop every restored validator.
The tests' `propose_manifest` no longer adds `--omit`. The three tests with a forked node beside a store of the other branch give it themselves, with that store as `--source`.

**Limit.** A deleted object leaves no trace. A log whose last record is truncated or has a damaged header looks like one with a torn write.

**Tests.** `test_bug_1580_*` and the longer case of `test_bug_1511_*` in `testing/system/recovery/test_proposal_reads_stores.py`.
