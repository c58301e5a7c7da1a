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
