# Bug 1061: A stale journal of rule version 1 reports a paid row as rejected

Found by a model tester.

**How it showed.** Under rule version 1 a row was rejected, the journal was backed up, and a retry settled. After the upgrade, `pay` with the backup
reported `rejected`, and then paid the row's correction too.

**Cause.** That retry had a random reference, so only the statement search of K23 finds it. The search covered only the rows that a run signed.

**Fix.** It also covers the rows that are to be reported as rejected, and the journal's rows that the file lacks. Those include rows that a marker has closed,
because `--cancel` on the corrected file closes the original. A match gives `unknown`, and nothing is paid.
A repetition finds the same transfer, so `pay` does not advise one.

**Test.** `test_bug_1061_*` in `testing/regressions`, with a control that has no retry.

**Cost** (counted). A run with a rejected row and a journal of version 1 searches each such sender's statement once more. An unrelated transfer of version 1 with the same
three fields also gives `unknown`, unless `--created-at` excludes it.

## A correction under rule version 1

If the other copy paid a *correction* under rule version 1, the search did not find it, and `--retry-rejected` paid the original too. So did another correction.

**Fix.** No field links a correction to its row, so `pay` refuses unless the blocks exclude one: no transfer of version 1 outside the journal may follow the row's rejection or expiry (K23).

| Option, compared by reasoning | Result |
|---|---|
| Search the statements of the row's two accounts | Misses a correction of both accounts |
| Refuse every such retry | Also refuses a row that was rejected or expired just before the upgrade |
| **Read the blocks, and stop at the first such transfer** | Chosen |

**Test.** `test_bug_1061_row_that_version_1_corrected_is_not_paid_again`.

**Cost** (counted). On a chain with other traffic, nearly every such retry or correction is refused, and the row needs `--cancel`, a look at the statements and a new batch. On an idle chain the run reads every block from the result through 1,024 heights after the upgrade.

The first fix still reported the original as `rejected`, and its error advised paying such rows in a new batch. With a stale journal, that paid the row beside its correction.
The same check now precedes the report, so the row is `unknown`, and the error refers to the senders' statements. The cost is that the latest journal also gives `unknown` on a chain with other traffic:
nothing shows that a journal is the latest.
