# A large state, once on the disk and in memory

## Problem

400M accounts are 19.2 GB. They did not fit a 32 GiB disk, and a validator's memory grew by 0.2 GiB a minute towards about 33 GiB (calculated). There were three causes:

- The genesis file or download stayed whole, because its keys stayed in use. Each rewritten shard added its values beside the dead ones: 6.4 GB more on the disk, and as much in mapped memory.
- A pruning node kept a copy of every file.
- The first start held the genesis file and its copy, and a state sync the old state and the new one.

## Options

The losers were not built, and their figures are calculated.

| Option | Why not |
|---|---|
| Rewrite whole records, so that the base dies | Three times the rewritten bytes: about 33 more per transfer with Zipf accounts, and 140 with uniform ones |
| Punch holes into the base as shards leave it | Backups and saved disputes are hard links to that file, and it would still need its copy |
| Drop the copies | One lost file on each pruning node loses the ledger (bug 309) |
| **Keys and values in separate parts of 16 MiB, and one XOR file for each group of up to 32** | Kept. A copy is the XOR of a group of one, so earlier files keep their meaning |

A group is deleted only as a whole, so one shard that never changes could keep it. Chunks therefore leave a group that is less than half in use.
A state of up to 64 MiB stays one file, which executors before rule version 4 import directly.

## Measurements

Two validators with one executor each, 400M accounts with 65,536 keys, 100,000 singly signed Zipf transfers/s and `retain_heights = 128`, at `29f7b109`, with AVX-512 IFMA.
Checkpoints were in tmpfs and the logs on ext4. It is one run of 16 minutes on a machine at a load average of 25 to 90, and the other validator was down for most of minutes 3 to 5.

| MiB | Minute 1 | 8 | 12.5 | 16 |
|---|--:|--:|--:|--:|
| The node's anonymous memory | 4,729 | 5,279 | 5,559 | 5,552 |
| Its mapped files | 18,409 | 18,517 | 18,570 | 18,479 |
| Its executor | 556 | 1,326 | 1,433 | 1,434 |
| `checkpoints/` | 18,608 | 20,858 | 21,713 | 21,569 |
| Blocks, batches and index | 741 | 1,458 | 1,700 | 1,473 |

With a second executor that is 26.3 GiB. Mapped memory is flat. The anonymous memory still grows by about 35 MiB a minute, presumably in the overlay, until every shard has been rewritten once. That takes about
65 minutes and ends near 27 GiB (extrapolated). Finishing in 15 minutes would write 55 more bytes per transfer. 1B accounts with the window of 180,000/s take about 63 GiB (extrapolated).

| Change | Its own gain |
|---|---|
| Keys and values apart | Mapped memory and the disk no longer grow by the rewritten values: 16.5 bytes per transfer, or 6.4 GB in the end |
| A group's XOR instead of copies | 604 MB instead of 19,200 for the base, and 3.9 bytes per transfer instead of 41 |
| Changes and window entries are unmapped after each checkpoint | Up to 4.2 GB that are read only in sequence (calculated) |
| A genesis file in `download/` is consumed | The first start peaked at 18.0 GiB instead of twice the state, and took 25 s |
| A download shares the node's unchanged keys | A third of the state is written (tested with 1.4M accounts) |
| Block catch-up for 200 s at this size, instead of 256 heights | Not measured. With short blocks, 256 heights were 18 s |

| Bytes per transfer, with a full window | Kept | Written |
|---|--:|--:|
| Batches; blocks; index | 110; 42; 23 | 175 in all |
| Checkpoints: window 16, changes 7.4, values 16.8, manifest 1.1, parity 1.4, XOR 3.9 | | 47 |
| Total | 175 | 222 |

Without pruning, three more levels of index merges add about 70 written bytes, and the XOR goes (extrapolated: 288). The signing record was in tmpfs, and adds under 1.

## The time between checkpoints

A checkpoint was due after 50,000 receipts and 64 heights, or after 2^18 receipts. With 50 ms blocks or at 200,000/s, they were written back to back. One now also waits for 19.2 s of block time,
unless 2^21 receipts come first. Block time keeps the schedule equal on all nodes. The price is a longer replay, and up to 300 MB more of changes in memory (calculated).

## Restarts at 400M accounts

The same run's data directory, with 30M hashes and 82 blocks to replay, on eight cores that other work shared. Seconds, until the executor had the certified root:

| | Verified | Replayed | Imported |
|---|---|---|---|
| `29f7b109` | 8.8; 7.0; 4.5 | 16.0; 11.7; 9.1 | 22.2; 17.4; 13.1 |
| With parallel decoding, the tree in huge pages, and interleaving in the first-level cache | 6.9; 9.7 | 11.4; 16.1 | 15.6; 21.1 |
| The same on 32 shared cores | 3.5 | 6.6 | 10.4 |

**The noise exceeds any gain.** In the profiles, the decoder had been one saturated thread, and the replay is now bound by the state's four. A start costs 50 to 55 CPU seconds, of which SHA-256 takes 17:
2.1 s on eight cores. Avoiding it needs a stored tree, which was not built. Each `fork` of an executor still copies the page tables of the 2 GiB heap, for about 0.4 s.

From an empty disk, with one source and a load average of up to 100, the first vote came after 97 s: 74 s of download at 270 MB/s, 10 s to sync and verify, and 8 s of import. The disk held 18.7 GiB.
A pruning source must retain the blocks of that whole time.

## Restarts and a halt under load

Four validators on 24 cores of an idle AMD EPYC without IFMA, with 100M accounts, 24M hashes and 100,000 singly signed transfers/s. One run of `2bff4c33`'s code, without pruning:

```sh
python3 benchmarks/restart.py 100000000 --transfers 24000000 --bulk 1 --rate 100000 --halt-seconds 60 --pause-seconds 12 \
    --validator-cores 0-23 --restart-cores 0-23 --load-cores 24-31
```

| Seconds | Goal at 400M | Measured at 100M | Its phases end at | Extrapolated to 400M |
|---|--:|--:|---|--:|
| Restart to first vote, with one executor; with two | 15 | 4.9; 5.8 | Verified 0.6, replayed 2.8 to 4.2, imported 4.3 to 5.5 | 9 to 11 |
| Empty disk to first vote | 90 | 10.0 | Downloaded 3.8, imported 6.0 | 30 to 40 |
| The backlog of 6.05M transfers, after the largest validator was paused for 60 s | 20 | 17.0 | | Not known |
| An executor's restart | | 1.5 to 2.0 | | |

The import takes 1.0 to 1.5 s at this window, so the executors needed no change. The backlog's time includes the paused validator's fetching and verifying of every batch.

During the 120 s at 200,000/s that filled the window, the signing record's mean sync took 1.4 ms, where earlier runs had 6 to 17 in 5 of 12. An index merge now waits for its writeback every 256 KiB instead of 2 MiB,
and checkpoints are rarer. One run shows neither that the delay is gone, nor which change helped.
