# Bug 1171: The unchanged file of an earlier release's batch is refused under its own exact id

Found by a model tester. It is a regression of the fix of bug 1154.

**How it showed.** An earlier release ran the batches `Feb` and `feb` with a common sender, which was the 17th of a file or was added by an edit. This release exited with 3 for an unchanged file, also with `--cancel` and `--retry-rejected`.

**Cause.** Each sender without a marker and outside the registration counted as added, so its id was checked and it sent id markers. Earlier releases registered and marked only the 16 lowest senders of the first file.

**Fix.** In a batch that has a marker, a sender with an attempt in the journal is not new. The results that the ledger has under the exact id are journaled before that check, so this also holds for a copy without a journal.
This release journals a sender's first order only after its id markers, so bug 1154 stays fixed.

**Test.** `test_bug_1171_*` in `testing/regressions`.

**Cost** (counted). One more pass over the journal's attempts. Such a sender gets no id marker, like the other senders of an earlier release's batch (bug 1063).

## Open

An earlier release ran `feb`, and sent no marker for one of its senders. If that sender starts a new batch `Feb` with this release first, where the journal of `feb` is not visible, its id marker consumes its marker reference of `feb`.
The unchanged file of `feb` then exits with 3, and sends no row. The id markers of bug 1063 introduced this.

No fix was attempted. Accepting that id marker for a sender with attempts is unsafe, by reasoning: this release journals orders before the markers, so the rerun of a batch that lost the race to an equivalent id would pay them.
`test_bug_1171_settled_batch_is_reported_after_a_new_batch_of_its_unmarked_sender` is expected to fail.

## Closed by rule version 4

Row ids and batch records replaced the mechanism, and consensus skips every body of an earlier client. See [payment-files.md](../payment-files.md#row-ids-and-batch-records).
