# Bug 897: A pruning node indexes blocks of former keys as its pruned payments

A model tester found it on a615e57. A second network with retired keys dialled a new pruning node that had a correct `trusted_header`. That node then paid 10 to 13 of 20 orders again.

**Cause.** The fix of [bug 106](106-http-retry-after-archiving.md) accepted a fetched block on its certificate, under the epoch that its header names. A stored block must match its child, but an indexed one left nothing to match.

**Fix.** Each indexed block keeps a hash of its parent's hash and result, in the same run as its payment ids. `insert_pruned_block` requires that link or a stored child.
Backfill suspends a peer whose block fails it and asks the next. It now does so for stored blocks too, where such a block ended the whole pass.

| Option, compared by reasoning | Result |
|---|---|
| Check the epoch's heights | Retired keys can sign other blocks inside their own epoch |
| One file with the lowest block's parent | A damaged run leaves a gap in the middle, and the file and the runs become durable at different times |
| **A link in the run, for each block** | Chosen |

The other users of a certificate were read. Block sync and `audit` verify under their own tip. Backfill of stored blocks and the archive's import match the child, and a volume
is adopted on a certificate alone only without former keys. The state sync's probe selects only between block sync and a download. Y12 reports a conflict and stores no block.

**Test.** `testing/system/sync/test_blocks_of_former_keys.py`, and `test_bug_897_*` in `crates/storage/storage/tests/ledger/pruned_payments.rs` for a restart.

**Cost.** Four more postings for each pruned block: about 50 bytes, or 90 MB a day with 50 ms blocks (computed). Backfill reads a block's child up to twice more (not timed).
