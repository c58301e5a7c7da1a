# 3045: transient read errors made a node delete intact blocks

**Found by** a model tester, on c2c08686. Reads of the only archive node's batch file failed with `EIO` for under 2 s. Afterwards 101 of 109 blocks, with 50,000 receipts, got 410 from every node.

**Cause.** `read_replaceable_bytes` reported a second `EIO` as damage, and every caller deletes damaged data before it has a replacement.
The same held for the batch locations of a manifest, unfinalized batches at a start, transitions and evidence.

**Fix.** A read is found, proved absent or unreadable (`ReadOutcome`). An unreadable record is only listed in memory. The `ledger-reread` thread reads it again, and backfill
fetches it meanwhile, so a bad sector is still replaced. `spec/storage.md` has the rule for each kind of record.

| Option | Why not |
|---|---|
| Delete after a longer time | Any limit is a guess, and the disk may hold the only copy |
| Fail every read, and list nothing | A bad sector is never replaced, and one in a replayed block prevents every start |
| Treat the height as a gap everywhere | Clients get 410, and the archive's uploader gives up a gap that no peer has, and then prunes it |
| A gap for backfill and replay, and stored for all else (chosen) | |

These options were compared on paper. Two things needed more than that rule:

- Backfill finds its work in the manifest, and a later manifest replaces an earlier one. So it completes a copy in memory, which is appended only once it is complete.
- An index run can be rebuilt, so it is still dropped, but only after five failed rereads. Lookups wait for the rebuild.

**Tests.** `power_loss/read_outage.rs` begins an outage at each read of a start and of a client, and then requires the whole history without a peer. It intercepts `read` and `pread64`,
so it does not cover page faults of mapped checkpoints. `test_bug_3045_*` in `power_loss/io_errors.rs` replace data on a permanent bad sector.

**Cost.** One more thread, which wakes twice a second. A block on a bad sector that no peer has gets 503 instead of 410, and holds up the archive's upload until the operator acts.
Lookups that need an index page on a bad sector fail until the run is dropped: 15.5 s after the first failure, or up to 40 s while other data is unreadable (computed).
