# Bug 990: `pay` pays the edit of rows that 04284e4 added, if only occurrences above 16 have settled

**Partly open.** A model tester found this case of [bug 107](107-second-journal-pays-edited-row.md). 04284e4 added 24 equal rows, of which the last 3 settled and the others were rejected. Another machine then paid their edit.

**Cause.** The searches test only 17 occurrences for each transfer.

**Fix.** The block scan also tests the rejected transfers, of every sender. If it finds the lowest unknown occurrence, the run looks up the later ones, in ranges that double until one has no result.

| Option, compared by reasoning | Result |
|---|---|
| Stop at any rejected row that the journal lacks | A journal that is rebuilt from the first and the latest version could never edit again |
| Count each group's rejections, and scan again with that range | Reads every block twice, and needs memory for every rejection |
| **Look up the occurrences after a rejected one** | Chosen |

**Test.** `testing/regressions/test_bug_990_*`. Without the fix, both edits after rejections were paid.

**Cost** (counted). 17 hashes for each rejection in the scanned blocks, and up to four lookups for each rejected row of an unrecorded version.

## Earlier occurrences without a result

If their request is pending or was lost, the ledger has only a transfer whose reference is a hash of an unknown occurrence. The options were compared by reasoning, and only the chosen one was built.

The `pay` of 04284e4 runs up to 32 chunks of 4,096 rows concurrently, and starts no chunk once a row's outcome is unknown. So one run leaves at most 131,072 sent rows without a result, which bounds the search.
One core computed 6.2, 6.6 and 6.0 million hashes of a reference's 39 bytes per CPU second (measured with `openssl speed`, on a loaded machine). The times below are extrapolated from 6 million.

| Option | Result |
|---|---|
| Test every `u32` occurrence | 12 minutes for each generation of each distinct sender, recipient and amount in the scanned blocks |
| Test 131,072 occurrences | Covers generation 0 of such a run, in 22 ms for each distinct transfer. The edit after 150,000 transfers that takes 1 s in bug 107 would take up to 55 minutes of CPU time |
| **Test 131,072 occurrences for transfers that share two fields with an unpaid row, and for the 256 most similar others** | Chosen. 10,000 such transfers take 4 minutes of CPU time, even for one added row ([bug 1089](1089-one-added-row-takes-minutes-of-hashing.md)). A limit on these transfers would leave a further case open |
| Test as many occurrences as the file adds rows | Misses an edit that merges the rows, and makes the cost the product of the added rows and the transfers |
| Refuse at any unknown transfer that shares two fields with an added row | Misses an edit of two fields, and another member's payment of the same price to the same recipient would stop the edit permanently |
| Wait until pending requests have expired | A lost request leaves no result |
| Refuse every added row on a chain that ran rule version 2 | Prevents the second payment, but also every documented correction on such a chain |

The range extends after each occurrence that it finds. A rejected one is looked up, which finds its later generations.

**Test.** Five more cases in the same file paid the edit without this search.

**Cost.** Only on a chain that ran rule version 2. After 2,000 unrelated transfers, an edit took 1.28, 1.50 and 1.88 s instead of 0.37, 0.60 and 0.40 s,
and 4.0 to 4.1 s of CPU time, which is 16 ms for each group (measured alternately, on 20 cores of a loaded machine).

## Open

- An edit of two or three fields is paid if 256 other groups of equal transfers are at least as similar. An expected failure shows it.
- The search for another first file reads statements, and still tests 17 occurrences. It runs for every new batch, so the wider range would add 22 ms for each earlier payment to the same recipients.

Only the second option above closes them, because nothing but the hash distinguishes such a transfer. At 15,000 distinct transfers per second it needs 330 cores to keep up with the chain (extrapolated), which equals refusing every edit.

That option was then built for the block scan, by removing the limit of 256 groups, and dropped. The expected failure passed. But after only 2,000 unrelated transfers, one added row took 49.1, 49.7 and 45.8 s of CPU time
instead of 5.9, 6.1 and 6.5 s (measured alternately, at optimization level 1, on a loaded machine). At 24 ms each, a million transfers since the batch began make every edit take 6.7 hours of CPU time (extrapolated).
That is [bug 1089](1089-one-added-row-takes-minutes-of-hashing.md) for all traffic. Refusing above the limit instead stops every correction on a busy chain that ran rule version 2.

## Closed by rule version 4

Row ids and batch records replaced the mechanism, and consensus skips every body of an earlier client. See [payment-files.md](../payment-files.md#row-ids-and-batch-records).
