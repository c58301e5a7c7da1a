# Moving history to an archive

A clearing network keeps seven years of history. Every node kept all of it on its own disk, and `audit` could start only at genesis.
The rules are in [spec/archive.md](../spec/archive.md).

## Options

Only the chosen options were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What to upload | Packed blocks with their batches | The log files: a block record refers to offsets in one node's batch log |
| The index | One hash tree per volume, read by byte range | A local index grows by 22 bytes per transfer, or 28 GB a day at 15,000/s (extrapolated). Run files have only CRCs, and gaps leave them unmerged |
| Names | The content's hash | The height alone: nodes hold different certificates, so one would overwrite what another had verified |
| Who reads | A view of the ledger that only the API holds | A fallback in every read would let consensus and sync wait for the store |
| When to verify | After the upload, and again before pruning | After the upload alone: a day passes until the local copy is deleted |
| Credentials | One file | The library's default ends at an instance metadata address |
| Resuming an audit | At archived checkpoints | Saving the audit's own state would duplicate them |

## Measurements

Four nodes and the load ran on one 32-core machine, whose load average was above 100 from other work. One node archived to a directory in memory.
A second, with `retain_heights`, was the control. Transfers had payment ids, among 100,000 accounts, at a block interval of 200 ms.

| | 30,000/s for 10 min | 100,000/s in bulks for 7 min |
|---|---|---|
| `local_seconds`, `volume_heights` | 60, 256 | 30, 128 |
| Uploaded, with a checkpoint a minute | 5.2 GB | 3.8 GB |
| The uploader's CPU per transfer | 3.2 µs | 2.0 µs |
| Local index after 2 min | 42 to 121 MiB | 86 to 295 MiB |
| Data directory after 2 min | 594 to 1,567 MiB | 558 to 754 MiB until 4 min, then up to 1,383 |
| Anonymous memory above the control's | 78 to 264 MiB | 47 to 267 MiB |

In the first run, blocks took 127 bytes per transfer in the archive, and the index 22. An account's first statement entry took 51 to 118 ms.
Auditing 700 heights took 106 s with one job and 46 s with four. After the second run, a receipt of pruned height 33 verified.

Neither run shows a flat disk for 30 minutes. The first was expected to, but its replay window of 1,024 s was still filling: checkpoints had reached 831 MiB,
and 833 on the control. The second had a window of 60 s, and was flat from minute 2 to minute 4, at about 860 MiB of memory. Then blocks slowed down
and grew, and memory rose on both nodes. Volumes and lifetimes count heights, so their size follows that of the blocks.

`benchmarks/archive_soak.py --rate 30000 --seconds 900 --accounts 200000` then passed, in one run at a load average of 100 to 320. The archiving node's peak disk was
460, 445 and 449 MiB by third of the run, and its anonymous memory 527, 555 and 562 MiB, against 408 to 479 on the controls. The archive took 143 bytes per transfer.
A run of 360 s at 5,000/s failed the memory check, at 159, 174 and 194 MiB: memory still rises by a fifth after the windows are full, also on the controls.

## Searching seven years

A statement page searched every volume before its first entry, and on until it was full, within 5 s. It then failed, and a retry started again.
Seven years are 220.9 million seconds: 3,371 volumes of 65,536 one-second blocks, or 67,415 of 50 ms blocks. The rate sets only a volume's size. At 15,000/s that is
983 or 49 million transfers, and about four levels of index in both cases. With 64 reads in flight at 20 ms each, a scan covers 800 volumes/s, so 5 s are 4,000 volumes,
not the 5,000 that the review computed. A lookup by reference has two keys, and covers half as many. All of these figures are computed.

| Option | Gain | Decision |
|---|---|---|
| An empty page with a cursor that the client returns | No state in the node | Rejected. Released clients treat an empty page before the last entry as a lie, and a program that follows only `next_after_entry` would never advance |
| The node caches, per search, an upper bound of the postings in each volume. A page without an entry is a 503 | Every retry advances, also for released clients and lookups by reference | Chosen. A cache miss costs only time |
| One cached height per account | Smaller | Rejected. Two readers at different entries would overwrite each other's progress |
| Probing 64 volumes per round for an earlier entry | An active account's entry takes 3 rounds instead of a scan of up to 84 s | Chosen. A volume without the account says nothing, so an account with few entries gains little |
| An index over many volumes, or each account's entry count at each volume's end | A logarithmic search for every account | Not built. The first must read archived indexes again, and the second adds a row per account to every volume |

Only the chosen options were built. Tests cover 10 real volumes with a limit of 2, and a catalog of 67,415 empty ones. No store of that size was measured.

## Known costs

- A lookup of a new reference searches the archive for up to 2 s. Filters in the archive would shorten that.
- The uploader packs each block and decodes it again, on one thread: at most about 300,000 transfers/s (extrapolated).

## 30 minutes at 100,000/s

`archive_soak.py --rate 100000 --seconds 1800 --accounts 4000000` passed at 4dce1e1, with four validators on 12 cores and the archive in memory (one run, measured).
All 180M transfers settled, with p99 0.50 s. The archive took 25 GB, and the first receipt was pruned, served and verified. [performance.md](../docs/performance.md) has the peaks.
