# Review of storage, state, files and sync

A model-written review. It read every source line of `crates/{storage,state,files,sync}` and `benchmarks/*.py`, against
`spec/storage.md`, `spec/sync.md`, `docs/operating/storage.md` and `sync_file_range(2)`. No key-value store is used.

| Finding | Outcome |
|---|---|
| After a failed sync, Linux keeps the signing record in clean pages. A restart read it, synced nothing and relied on it | Fixed: a record file is written again when it is opened. Tested against a model of that behaviour, not a failing device |
| The same holds for the logs | Documented: remount before the restart. The data is checksummed, and is fetched again if it is lost |
| A failed batch sync could release the commit thread before the failure was recorded. The node then stopped with "the ledger is closed" instead of the file and the cause | Fixed. The test of failed syncs found it in 1 of 30 runs, and passed 160 of 160 after the fix |
| No check detected a missing sync | `crates/storage/storage/tests/power_loss`, below |
| An index merge queued its whole output ahead of the logs' syncs | Fixed, with figures in [storage.md](../storage.md) |
| The only holder of a checkpoint could serve it just within the timeout | Bounded (Y7) |
| No test covered the checkpoint release timer | Moved into `qledger_sync::Server` and tested on a paused clock |
| Three wrappers of `nice` | One, in `qledger-files` |
| Only tests called `Ledger::install_snapshot`; the node reopens the ledger | Deleted, with the lock around the state's pointer that it needed |
| A checkpoint's last sync was made twice | One removed |
| The specification said that every directory is synced after a creation, and that backfill only fills gaps between stored blocks | Corrected |
| A read error of the device is not treated as damage, and is `SIGBUS` in a mapped checkpoint | Documented |
| `Ledger::store_batch` ignores its `ordinal` | Removed in a later review |

## The power loss test

Tracing with `strace` would need a system package and `ptrace`, and would check the order of calls rather than its effect.
The test binary instead defines `fsync` and `fdatasync`, and keeps only what they cover. Each of 18 syncs was removed in
turn. The first version missed three: two directory syncs at start, which now have tests, and the duplicate above. All 18 now
fail a test. The sync of large index runs and of the download are not covered: neither is needed for a correct answer.

The model drops all unsynced data at once. Partial writes are covered by the torn-write tests in `tests/ledger`.

## What can still delay a commit or a read

Found by reading; none was measured. No lock that a commit or a read takes is held across a checkpoint's I/O or a large copy.

- A checkpoint copies and then hashes the whole file, so it competes for cores and memory bandwidth, and fills new page cache.
- All validators checkpoint at the same height, each at 200 MB/s, and each syncs 50 times a second. On a shared disk, lower
  `checkpoint_bytes_per_second`.
- A freeze empties the overlay. The next blocks allocate it again, and look up two overlays until the checkpoint is done.
- An account read waits for the block's sync if the state has already applied that block.
- Height `64k` also renames a block segment and scans the batch catalog under its lock, and `64k + 1` creates a segment:
  two more directory syncs on the commit path.
- The index thread also merges up to 256 heights and deletes old checkpoints. Lookups of expired ids and statements read whole
  blocks meanwhile.
