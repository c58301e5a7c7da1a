# Bug 1155: After its journal is moved, the edit of an earlier release's batch is paid again with another `--from`

Found by a model tester. It is a remaining case of bug 1143.

**How it showed.** An earlier release paid `outbox/payroll.csv`, and the directory was renamed. This release paid an edited copy again from another sender.

**Cause.** The dangling link in the state directory was the only record of the id, and the check skipped it.

**Fix.** Each run creates the id's record of senders before its journal and link, so a link without a record is an earlier release's. The record takes the senders of the linked journal.
If that journal is lost or has no attempts (bug 1172), the record says that they are unknown, and a new batch needs `--journal`.

| Option, compared by reasoning | Result |
|---|---|
| Refuse after every dangling link without senders | Refuses the retry of a job that could not connect and whose directory was deleted. Misses a new journal at the link's target |
| **Tell the releases' links apart by the record** | Chosen |

**Test.** `test_bug_1155_*` in `testing/regressions`.

**Cost** (counted). One more write in the first run of an id. If an earlier release sent nothing, the retry needs `--journal`.

## Open

If a run of this release sends nothing and an earlier release then pays the batch on that machine, the record exists and has no sender. Once that journal is moved, an edit with another `--from` is paid again.
An earlier release cannot read the failed run's journal, so the user must also have deleted that one or named another.
After a deletion, the link and the record are the same as after the failed run alone, whose retry must be paid, so neither can tell the cases apart. With another journal the link differs, which no check uses.
`test_bug_1155_edit_is_refused_if_a_failed_run_preceded_the_earlier_release` is expected to fail.

## Closed by rule version 4

Row ids and batch records replaced the mechanism, and consensus skips every body of an earlier client. See [payment-files.md](../payment-files.md#row-ids-and-batch-records).
