# Bug 107: a stale journal pays the edit of an added row

A model tester found it on 04284e4. Machine a added a row of 700 and paid it. Machine b, whose journal was one version behind, paid its edit to 750.

**Cause.** Only the first file's digest was on the ledger, so to b the edit was an addition.

**Fix.** Versions are numbered, and each takes its number with a marker before its rows are journaled (K23). A run takes the next number only if its journal holds every row of the previous version. Consensus decides between two concurrent edits.

The options were decided by counterexample:

| Option | Result |
|---|---|
| Refuse every edit | Breaks the documented correction of a rejected row |
| A sequence of versions for each sender whose rows change | Two edits that give one row different senders never meet |
| A sequence for every sender | Two concurrent edits can each win at some senders, and then neither can proceed. Each edit needs every key |
| **One sequence, at the first file's lowest sender** | Chosen. Every sender's marker has the first file's digest (bug 108), so every journal starts from that file and finds the same sequence |

**Test.** The `test_bug_107_*` in `crates/cli/tests/operations/pay_copies.rs`. With the program of 04284e4, b paid the edit, and both of two concurrent edits were paid.

**Cost.** An edit takes one more block and one more statement entry (counted, not timed), and needs the key of the first file's lowest sender. The journal has format version 3, which earlier releases refuse.

For a row that an earlier release added, see [bug 111](111-mixed-versions-pay-row-and-correction.md).

## With an earlier release

**It pays the edit.** With a journal, it looks up only the new row's reference, which no other machine can predict. So no record stops it, and that lookup resembles every other one.
After an upgrade to rule version 3, nodes refuse all batch lookups with the headers of an earlier Rust client. It then signs nothing, and exits with 3.
Under rule version 2 that refusal would stop every member's commands as soon as the nodes are upgraded, so the case remains until `qledger upgrade`. A proxy that adds `User-Agent` also defeats it.

**It added the row, and the edit changes the sender.** Nothing led to that sender. An edit of a batch from before rule version 3 now also reads the statements of the added rows' recipients.

An edit of both accounts remains. The ledger indexes a transfer only by its two accounts, and the edit names neither.

| Option | Result |
|---|---|
| Read every block since the batch began | 1.3 billion transfers a day at the peak rate, with up to 128 hashes each (calculated) |
| Refuse every added row in a batch from before rule version 3 | No batch could be corrected before the upgrade, not even on one machine |

**Test.** `testing/regressions/test_bug_107_*`. The two remaining cases are expected failures.

**Cost** (counted). That edit reads each such recipient's statement since the batch began. After the upgrade, the other commands of earlier releases cannot look up a reference either.
