# Bug 1156: A stale journal of rule version 1 pays the edit of a row that another copy added under that version

Found by a model tester. It is a remaining case of bugs 107 and 1061.

**How it showed.** A copy of a journal added a row and paid it under rule version 1. After the upgrade, the first journal paid that row again with another amount or sender.

**Cause.** The blocks were read only after a rejected or expired row, and the statement search finds only equal fields.

**Fix.** A row that the journal has not signed under version 1 also starts that scan (K23). It begins 1,024 heights before the first `expiry_height`, because a copy's row can settle before the journal's first result.
Such a row is neither paid nor reported as `rejected` if the journal lacks a transfer of version 1.

**Test.** `test_bug_1156_*` in `testing/regressions`.

**Cost** (counted). On a chain with other traffic, nearly every addition to a batch of rule version 1 is refused, and needs a new batch. On an idle chain the run reads every block through 1,024 heights after the upgrade.
