# Bug 1143: The machine that paid a file pays its edit again with another `--from`

Found by a model tester. It is a remaining case of bugs 109 and 1118.

**How it showed.** After the journal's directory was renamed, or a failed run had named another journal, an edited copy with another `--from` paid the unchanged rows again.

**Cause.** The record of senders is named by all recipients and amounts, so it misses an edit. The other check followed only the latest link to the journal.

**Fix.** The state directory also records the senders under the batch id alone. A new batch without `--journal` is compared with that record, and with every linked journal of its id, because earlier releases wrote no such record.

**Test.** `test_bug_1143_*` in `testing/regressions`.

**Cost** (counted). One more small file for each batch, which each run writes. A new batch reads each linked journal up to its id once more.

[Bug 1155](1155-moved-journal-of-earlier-release-pays-again.md) covers the moved journal of an earlier release.
