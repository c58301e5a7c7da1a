# Incremental checkpoints

## The problem

A checkpoint copied and hashed the whole state, at the same height on every node. On 16 machines with 40M accounts, 15,000 transfers/s and
100 ms blocks, nodes wrote 2,900 to 3,600 bytes per transfer. The 5 s windows with a checkpoint had a p99 of 0.58 to 0.80 s, against 0.25
to 0.31 s in quiet ones (measured).

## The design

A checkpoint is a manifest of pieces for each sync chunk ([spec/storage.md](../spec/storage.md#checkpoints)). One function assembles a chunk
for a restart, a joiner, an executor's import, the scrub and a rewrite. Files never change, so a served checkpoint pins no overlay, and a
crash leaves only files that no manifest lists.

- **Keys are not rewritten.** They are two thirds of a record and rarely change. A change takes 18 bytes instead of 52, and a pass over all
  shards 640 MB instead of 1,920.
- **Rewrites follow the changes,** at two bytes for one. The manifest's entries for old changes count too. Without that, ten transfers a second
  would leave about 9,000 files and 4.5M pieces (calculated). An idle ledger rewrites until no change is left, and then writes only a manifest and a head.
- **Writes are spread** over half of the time since the previous checkpoint, 256 KiB at a time. The thread keeps its normal priority: at
  nice 10 it would get a tenth of a busy core, and 400,000/s need up to a third (extrapolated).
- **The genesis file is copied** at the first start, because its keys stay in use. A hard link would let one `cp` over that file damage the state.

## Measurements

On the 16 machines, one 40 s run with checkpoints and 70 ms blocks had no window above 0.33 s, and wrote 350 bytes per transfer in all.
That run also had the compact logs and early proposals, so it does not isolate this change.

The rest is from `measure_aging` in `crates/storage/state`, single runs in memory-backed files. The machine was overloaded, so times are CPU times.
Each row is the steady state, except the second, whose memory still grew after 8M transfers, and the last, after 25M.

| Accounts, traffic, transfers per block | Receipts per checkpoint | Bytes per overlay record | Bytes written per transfer | µs per transfer | Overlay; whole heap |
|---|--:|--:|--:|--:|--:|
| 40M, Zipf, 15,000 | 525,000 | 48 | 77 | 0.3 | 258; 909 MB |
| 40M, uniform, 40,000 | 560,000 | 48 | 153 | 0.8 | 466; 1,150 MB |
| **40M, Zipf, 1,500** | 313,000 | 16 | **87** | 0.4 | 129; 625 MB |
| 40M, uniform, 40,000 | 320,000 | 16 | 157 | 0.7 | 208; 759 MB |
| 400M, Zipf, 40,000 | 3,160,000 | 16 | 71 | 0.2 | 919; 4,816 MB |

The last three rows are the final design. The windows take 48 of the bytes. The first overlay kept whole records, which would have taken a node
past 1.5 GiB. Its price is that every key lookup now reads and checksums a mapped leaf. A state of 2.5 GB takes 3.5 GB in about 1,350 files.

Opening the state took 3.1 to 4.3 CPU s at 40M accounts, and 26.7 at 400M. Opening the genesis took 2.4 and 27.1.

On the 16 machines under load, with 4M window entries (one run each):

| | Time | Parts |
|---|--:|---|
| Restart to ready | 6.7 s | Verified after 0.9 s, replica started after 1.45 s. The import took 5.2 s beside another, of which 0.4 s waited for its file |
| A killed executor is back | 6.5 s | Its file took 0.9 s. The same import at genesis took 1.4 s. The suspected cause is memory that the host had reclaimed |
| Empty disk to a started replica | 11 s | The download took 2 s. The rest is not traced, and includes syncing 2 GB |

## Record deltas against replay from the log

Without pieces of changes, a restart must rebuild each shard's overlay from the blocks after that shard's rewrite. Commit a84f877 has that
restart as a prototype in `measure_aging`, with rewrites at the highest rate that 100 bytes per transfer allow.

| 40M accounts, Zipf | Bytes per transfer | Extra work of a restart |
|---|--:|---|
| Deltas (kept) | 77 | 0.8 CPU s, which includes hashing both windows |
| Replay from the log | 100, by construction | 6.2 CPU s to decode 1.8 GB, before the windows |

The prototype decoded plain outputs, which recomputes their roots. The compact block log must also derive the receipts. Replay would
further make the state depend on 12M transfers of history, any damaged block of which would lose it.

## What got worse

**An import needs a temporary file.** Executors read one E18 file, which the node must now write first. That took 2.5 to 2.7 CPU s for 2.5 GB
on memory that the virtual machine had not touched. A restart overlaps it with the replay, and a joiner imports its download directly.

| Writing 1.26 GB to ext4, four threads, two runs each | Untouched memory | Reused memory |
|---|--:|--:|
| `pwrite`, one at a time (kept) | 2.4-2.7 s | 0.4 s |
| Reading the hole first, to allocate pages in parallel | 1.2-1.5 s | 0.9-1.1 s |
| A shared mapping, which turns a full disk into `SIGBUS` | 1.1-1.4 s | 0.5-1.0 s |

The column titles are an inference from the order of the runs. The executors' own imports of the aged file took 3.1 to 5.4 s of user time and 7 to
19 s of system time, on four threads. An aged import in 1.5 s therefore needs faster executors, and an import request that takes pieces.
Importing the old base and applying all later changes was rejected without a build: up to 2.8 GB would pass through a pipe.

**Two checkpoints are no longer two copies.** One damaged byte usually invalidates both. The first version then replayed the whole history from the genesis.
A node now asks its peers if that is more than 16,384 heights, and replays after 30 s without a verified chunk. Recovery at first deleted
each damaged checkpoint, and so the only copy of the state. It now deletes them only after a state has opened.

[Parity](checkpoint-parity.md) now repairs such damage without a peer.

## Wrong guesses

- A fixed 2^19 receipts between checkpoints would make the manifest cost about 60 bytes per transfer at 400M accounts (calculated). The count now grows with the accounts.
- The scrub began again at chunk 0 of each new checkpoint, so under load it never reached the last ones. Full checkpoints hid that, because each
  one read everything.
