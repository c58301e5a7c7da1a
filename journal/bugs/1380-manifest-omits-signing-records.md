# Bug 1380: a manifest could omit the signing records that the quorum needs

**How it showed.** In 2 of 9 runs of its test, all four validators adopted a manifest that named one record. The other three then reported that validators without a complete record could form a quorum, and the chain stayed halted.

**Causes.**

- Only an incomplete record had an id. A rolled-back record becomes incomplete when it sees its own vote of the other branch (G11), which can be after the proposal.
- A `forked` replica dropped its signer's responses. It reported no id if it started as `forked`, or if the fork's proof arrived before the response to that vote.
- `restart propose` took a missing id for a complete record, and read no record from a `--source`.

**Fix.** Every record has an id from its first start (G13), and a `forked` node reports it. `restart propose` waits for each listed validator's id, and writes no manifest without it.
It also reads the record of each data directory, and stops at a connected node that is not listed (F12).

**Tests.** `test_fork_that_an_earlier_release_resolved_*` and `test_node_installs_no_state_of_another_branch` in `testing/system/recovery`, and `a_manifest_completes_a_record_that_became_incomplete_after_its_proposal` in `crates/safety/signer`.
