# Bug 990: `pay` pays the edit of rows that 04284e4 added, if only occurrences above 16 have settled

**Partly open.** A model tester found this case of [bug 107](107-second-journal-pays-edited-row.md). 04284e4 added 24 equal rows, of which the last 3 settled and the others were rejected. Another machine then paid their edit.

**Cause.** The searches test only 17 occurrences for each transfer.

**Fix.** The block scan also tests the rejected transfers, of every sender. If it finds the lowest unknown occurrence, the run looks up the later ones, in ranges that double until one has no result.

| Option, compared by reasoning | Result |
|---|---|
| Stop at any rejected row that the journal lacks | A journal that is rebuilt from the first and the latest version could never edit again |
| Count each group's rejections, and scan again with that range | Reads every block twice, and needs memory for every rejection |
| **Look up the occurrences after a rejected one** | Chosen |

**Open.** If the earlier occurrences have no result, because their request is pending or was lost, the ledger has only a transfer whose reference is a hash of an unknown occurrence.
An exact search needs one hash for each possible occurrence of each transfer. A higher limit only moves the case, and multiplies the cost of every edit.

**Test.** `testing/regressions/test_bug_990_*`. Without the fix, both edits after rejections were paid. The open case is an expected failure.

**Cost** (counted). 17 hashes for each rejection in the scanned blocks, and up to four lookups for each rejected row of an unrecorded version.
